# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# As `runc --systemd-cgroup update` does on cgroup v1.
update_limit() {
  systemctl set-property --runtime job.scope MemoryLimit="$1"
  echo "$1" >/sys/fs/cgroup/memory/spillway.slice/job.scope/memory.limit_in_bytes
}

# update_outlasts_a_reload COMMAND...: that comes first. The job's total is 48 MiB.
update_outlasts_a_reload() {
  start_host
  printf '%s\n' 'attach_under = "/sys/fs/cgroup/memory/spillway.slice"' 'total_multiple = 3' >>"$config"
  systemctl restart spillway
  start systemd-run --quiet --scope --unit job --slice spillway.slice --property MemoryLimit=16M puppet
  eventually status_says '.containers != []'
  tell grow 24
  "$@"
  update_limit 100M
  systemctl daemon-reload
  if [ "$(cat /sys/fs/cgroup/memory/spillway.slice/job.scope/memory.limit_in_bytes)" = $((48 << 20)) ]; then
    ask grow 40 || true
    bug_shows "the reload has put the total back. $(dmesg | grep 'Killed process')"
  fi
  tell grow 40
  tell check
}
