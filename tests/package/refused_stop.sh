# shellcheck shell=bash
# Follows under_systemd.sh and shutdown.sh.

# Its pages do not fit its slice, so `swap off` refuses. Then they do.
have_a_stop_refused() {
  systemctl set-property spillway.slice MemoryMax=64M
  systemctl stop spillway || true
  swap_is_on || fail "the first stop was not refused"
  systemctl set-property spillway.slice MemoryMax=infinity
}

# stop_turns_swap_off_after COMMAND...
stop_turns_swap_off_after() {
  start_job
  "$@"
  systemctl stop spillway
  ! swap_is_on || bug_shows "the stop has succeeded, and swap is on"
}
