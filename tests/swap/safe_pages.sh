# shellcheck shell=dash disable=SC2016,SC2154
# Only a page with no good copy may fail. test_safe_pages.py runs these after server_faults.sh.

resume_donors() { cat "$CLUSTER"/host[123]/agent.pid | xargs kill -CONT; }
some_bytes_are() { spillway status --json | grep -q -E "($1)_bytes.: [1-9]"; }

# start_swap_off [--force]
start_swap_off() {
  spillway swap off "$@" &
  command=$!
  await_swapoff
}

# Bug 806, with a read deadline of 1 s. Donors count as silent after 3.
late_pages_are_not_lost() {
  start_checker holder hold memfd 20 paged
  pause_donors
  start_swap_off
  await "some_bytes_are 'lost|unreachable' || ! is_in_swapoff"
  resume_donors
  wait $command || spillway swap off
  finish_checker holder 0
}

# Bug 920.
force_outlasts_server_and_standby() {
  start_checker holder hold anonymous 24 paged
  await_successor none
  pause_donors
  start_swap_off --force
  kill_server_and_standby
  resume_donors
  wait $command || fail "swap off has failed"
  finish_checker holder 0
}

# Bug 805. The second job's pages are on local disk.
force_spares_pages_within_reach() {
  start_checker stranded hold anonymous 24 paged
  cat "$CLUSTER"/host[123]/agent.pid | xargs kill -KILL
  start_checker sound hold memfd 24 paged
  expect_areas_removed_by spillway swap off --force
  finish_checker sound 0
  finish_checker stranded "$SIGBUS_STATUS"
}

# Bug 921. This is how the second of two standbys finds things when their server has died.
a_second_standby_leaves() {
  paged true
  await_successor none
  spillway swap serve --descriptors 0 --after "$(sh -c 'echo $$')" || fail "it has failed"
  [ ! -e "$SWAP/failure" ] || fail "it has reported that $(cat "$SWAP/failure")"
}

# Bug 922.
buffers_are_pinned() {
  paged true
  await_successor none
  [ "$(awk '$1 == "VmPin:" {print $2}' "/proc/$server/status")" -ge $((4 * 16 * 1024)) ] ||
    fail "compaction can move the server's buffers"
}

# Bug 810.
a_fuse_timeout_is_refused() {
  for setting in fs.fuse.default_request_timeout fs.fuse.max_request_timeout; do
    sysctl $setting=15
    paged true 2>&1 | grep $setting || fail "it was not refused"
    sysctl $setting=0
  done
  paged true
}

# The victim leaves holes all over a small area, which the next job's pages fill.
stop_a_scattered_victim() {
  start_checker victim churn anonymous 24 paged
  await '[ "$(pages_read)" -gt 3000 ]'
  victim=$(pidof page_checker)
  kill -STOP "$victim"
  await "grep -q '^State:.T' /proc/$victim/status && grep -q '^Writeback: *0' /proc/meminfo"
}

start_a_bystander_among_lost_pages() {
  stop_a_scattered_victim
  lose_all_pages
  await "some_bytes_are lost"
  start_checker bystander hold memfd 32 paged
}

# Bug 363. For shared memory the kernel reads the slots around a fault's too.
lost_pages_spare_their_neighbours() {
  usual=$(sysctl vm.page-cluster)
  start_a_bystander_among_lost_pages
  finish_checker bystander 0
  kill -CONT "$victim"
  finish_checker victim "$SIGBUS_STATUS"
  spillway swap off
  [ "$(sysctl vm.page-cluster)" = "$usual" ] || fail "the host has not got its setting back"
}

# What is left of bug 363. Undoing the server's setting prolongs the moment before it knows of the loss.
neighbours_are_spared_before_the_loss_is_known() {
  start_a_bystander_among_lost_pages
  sysctl vm.page-cluster=3
  touch /tmp/bystander/stop
  await "[ -s /tmp/bystander/status ]"
  kill -KILL "$victim"
  exit "$(cat /tmp/bystander/status)"
}
