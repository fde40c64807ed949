# shellcheck shell=dash disable=SC2016,SC2154
# The swap outlives its agent, but not its agent's settings. test_changed_swap_settings.py runs these
# after server_faults.sh.

# restart_with LINE...: each replaces that setting.
restart_with() {
  local settings="$CLUSTER/host0/agent.toml"
  for line; do
    sed -i -e "/^${line%% *} *=/d" "$settings"
    sed -i -e "1i $line" "$settings"
  done
  restart_agent host0 spillway
  await "spillway status >/dev/null"
}

host_figure() { spillway status --json | awk -v name="\"$1\":" '$1 == name {last = $2 + 0} END {print last}'; }
run_with_three_copies() { spillway run --memory 16M --protection 3 -- true; }
areas_have_copies() { [ "$(spillway status --json | grep -c "\"protection\": \"$1\"")" = 4 ]; }

# Bug 804.
protection_is_what_is_in_force() {
  start_checker holder hold anonymous 4 paged
  restart_with 'protection = "3"'
  run_with_three_copies 2>&1 | grep "spillway swap off" || fail "it was admitted with two copies"
  spillway status | grep "old protection" || fail "the status does not say so"
  spillway doctor | grep "^warn.*old protection" || fail "the doctor does not say so"
  spillway swap off
  run_with_three_copies
  await "areas_have_copies 3"
  finish_checker holder 0
  say "a swap that nobody uses is made anew"
  restart_with 'protection = "2"'
  paged true
  await "areas_have_copies 2"
}

# Bug 835.
limits_follow_a_restart() {
  restart_with 'borrow_limit = "8M"' 'disk_limit = "4M"'
  start_checker job hold anonymous 40 paged &
  await "spillway status | grep -q 'waiting for room' || [ -e /tmp/job/filled ]"
  await_successor none
  kill -KILL "$server"
  await_successor "$server"
  await "spillway status | grep -q 'waiting for room' || [ -e /tmp/job/filled ]"
  [ "$(host_figure leased_bytes)" -le $((8 << 20)) ] || fail "it has leased $(host_figure leased_bytes)"
  [ "$(host_figure disk_bytes)" -le $((4 << 20)) ] || fail "it has $(host_figure disk_bytes) on disk"
  restart_with 'borrow_limit = "1G"'
  await "[ -e /tmp/job/filled ]"
  finish_checker job 0
}

# Bug 834. The kernel is made to prefer one area, which then needs more than half of the host's limit.
one_area_may_take_what_the_others_leave() {
  spillway swap off
  restart_with 'borrow_limit = "100M"' 'disk_limit = 0'
  paged true
  for area in $(tail -n 3 "$SWAP/on"); do
    swapoff "$area"
    swapon "$area"
  done
  start_checker job hold anonymous 40 paged
  spillway swap off
  finish_checker job 0
}

# Bug 985. An ended job's file is on donors that are down, and the next job's pages go to local disk.
pages_leave_though_others_are_out_of_reach() {
  paged sh -c 'yes | head -c 24000000 >/dev/shm/left'
  cat "$CLUSTER"/host[123]/agent.pid | xargs kill -KILL
  restart_with 'swap_size = "1G"'
  paged true
  ! grep '^SwapFree: *0 ' /proc/meminfo || fail "the restart has left the areas in swapoff"
  await "[ -e $SWAP/unreachable ]"
  ! spillway swap off || fail "the swap went off"
  ! grep '^SwapFree: *0 ' /proc/meminfo || fail "the areas are stuck in swapoff"
  start_checker job hold anonymous 20 paged
  finish_checker job 0
}
