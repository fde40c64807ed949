# shellcheck shell=bash
# Follows under_systemd.sh.

# busy_unit_survives_stop_and_start SWAP_MAX: Docker gives its scopes one that equals their limit.
busy_unit_survives_stop_and_start() {
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl restart spillway
  systemd-run --quiet --unit job --slice spillway.slice --property MemoryMax=64M --property "MemorySwapMax=$1" \
    sh -c 'until [ -e /run/go ]; do sleep 0.2; done; exec dd if=/dev/zero of=/dev/null bs=200M'
  eventually status_says '.containers != []'
  touch /run/go
  for round in {1..8}; do
    ((SECONDS < 150)) || break
    eventually status_says '.containers[0].swapped_bytes > 100e6'
    systemctl stop spillway
    ! somebody_was_oom_killed || fail "the stop has killed it"
    systemctl start spillway
    eventually test ! -e /run/spillway-raised-units
    sleep 2
    ! somebody_was_oom_killed || bug_shows "in round $round: $(dmesg | grep -E ': usage|Killed process' | xargs)"
  done
  systemctl is-active job || fail "the job has ended"
}
