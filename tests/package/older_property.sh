# shellcheck shell=bash
# Follows under_systemd.sh.

# stop_kills_nobody PROPERTY: the job has no total.
stop_kills_nobody() {
  start_host
  start_service --property "$1=24M"
  tell grow 40
  ! somebody_was_oom_killed || fail "it was killed while it was paged"
  systemctl stop spillway
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep 'Killed process')"
  ! swap_is_on || fail "swap is still on"
  tell check
  echo "it has outlived the stop"
  systemctl daemon-reload
  tell check
}
