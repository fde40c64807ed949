# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# service_outlives_a_reload NAME
service_outlives_a_reload() {
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>"$config"
  systemctl restart spillway
  start systemd-run --quiet --pipe --unit "$1" --slice spillway.slice --property MemoryMax=16M puppet
  eventually status_says '.containers != []'
  tell grow 24
  systemctl stop spillway
  ! somebody_was_oom_killed || fail "the stop has killed"
  systemctl daemon-reload
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep 'Killed process')"
  tell check
}
