# shellcheck shell=bash
# Follows under_systemd.sh.

# runs_on_after_the_stop MEMORY_HIGH
runs_on_after_the_stop() {
  start_host
  start_service --property MemoryMax=32M --property "MemoryHigh=$1"
  tell grow 64
  systemctl stop spillway
  if swap_is_on; then fail "the swap stays on"; fi
  cd /sys/fs/cgroup/system.slice/job.service || fail "the job has ended"
  if [ "$(PATIENCE=30 ask grow 16)" != ok ]; then
    [ "$(cat memory.high)" != max ] || fail "the job does not answer"
    bug_shows "the job stands still with no swap: $(grep . memory.{current,high,max} | xargs)"
  fi
  tell check
}
