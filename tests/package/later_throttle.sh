# shellcheck shell=bash
# Follows under_systemd.sh.

# job_runs_on_after_a_stop OPTION...: with those it is started. It gets a MemoryHigh= while it is paged.
job_runs_on_after_a_stop() {
  start_host
  start_service --property MemoryMax=20M "$@"
  tell grow 40
  systemctl set-property job MemoryHigh=18M
  tell check
  systemctl stop spillway
  ! swap_is_on || fail "swap is still on"
  if [ "$(cat /sys/fs/cgroup/system.slice/job.service/memory.high)" = $((18 << 20)) ]; then
    [ "$(PATIENCE=30 ask grow 10)" = ok ] || bug_shows "it is throttled at 18 MiB, with 40 resident and no swap"
  fi
  tell grow 10
  tell check
}
