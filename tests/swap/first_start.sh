# shellcheck shell=dash disable=SC2016,SC2154
# What test_first_start.py runs, after server_faults.sh.

# Bug 1170. A new server replaces each device as soon as the agent has answered. An open node keeps
# the first one's number taken, as another device does that is given the number too soon.
a_number_stays_taken() {
  paged true
  settings=$(cat "$SWAP/settings")
  spillway swap off
  await "[ ! -e /dev/ublkc0 ]"
  kill -STOP "$(agent_of host0)"
  spillway swap on --settings "$settings" &
  command=$!
  await "[ -e /dev/ublkc3 ]"
  exec 3</dev/ublkc0
  kill -CONT "$(agent_of host0)"
  wait $command || fail "the swap has not come on"
  exec 3<&-
  start_checker job hold anonymous 24 paged
  finish_checker job 0
  expect_areas_removed_by spillway swap off
}
