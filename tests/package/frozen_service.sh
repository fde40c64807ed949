# shellcheck shell=bash
# Follows under_systemd.sh.

systemd_answers_while_the_service_is_frozen() {
  start_host
  start_service --property MemoryMax=24M
  tell grow 2
  systemctl freeze spillway
  local status=0 stack
  timeout 20 systemctl set-property --runtime job CPUWeight=50 || status=$?
  stack=$(cat /proc/1/stack)
  echo 0 >/sys/fs/cgroup/system.slice/spillway.service/cgroup.freeze
  ((status != 0)) || return 0
  [[ $stack == *fanotify* ]] || fail "systemctl gave $status"
  bug_shows "systemd waits for the frozen guard"
}
