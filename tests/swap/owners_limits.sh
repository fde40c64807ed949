# shellcheck shell=dash disable=SC2016,SC2154
# A container's limits belong to its owner, on cgroup v2. It follows real_host.sh and jobs.sh.
# Limits are no smaller than docs/limits.md asks for.
POD=$top/pod

# make_container LIMIT_MIB ALLOWANCE: as a runtime does, in a pod that has a limit too. Sets $cgroup.
make_container() {
  cgroup=$POD/job
  mkdir -p "$cgroup"
  echo +memory >"$POD/cgroup.subtree_control"
  echo 400M >"$POD/memory.max"
  echo "$1M" >"$cgroup/memory.max"
  echo "$2" >"$cgroup/memory.swap.max"
}

# start_container LIMIT_MIB ALLOWANCE: its puppet is in a cgroup of its own making.
start_container() {
  make_container "$@"
  mkdir "$cgroup/inner"
  echo +memory >"$cgroup/cgroup.subtree_control"
  start_puppet in_cgroup pod/job/inner 300
  await "has_margin $1"
}

remove_container() { await "rmdir $cgroup/inner; rmdir $cgroup"; }
has_margin() { [ "$(cat "$cgroup/memory.high")" = $(($1 * MIB * 15 / 16)) ]; }
has_no_margin() { grep -q -x max "$cgroup/memory.high"; }
is_paged() { [ "$(cat "$cgroup/memory.swap.current")" -gt $((4 * MIB)) ]; }
expect_kills() { grep -q -x "oom_kill $1" "$cgroup/memory.events" || fail "$(cat "$cgroup/memory.events")"; }
agent_is_gone() { ! spillway status >/dev/null 2>&1; }

# At its limit, an emulated puppet would page all of its memory out and in for this.
check_with_room_and_end() {
  local limit
  limit=$(cat "$cgroup/memory.max")
  echo 200M >"$cgroup/memory.max"
  perform check
  ends_with 0
  expect_kills 0
  echo "$limit" >"$cgroup/memory.max"
}

# All but the container's own memory.high, which its owner has left unset.
list_limits() {
  find "$POD" -name 'memory.*' | grep -E '\.(max|high|min|low|group|writeback)$' | grep -v -x "$cgroup/memory.high" |
    sort | xargs grep .
}

expect_same_limits() { list_limits | diff /tmp/limits - || fail "a limit has changed, $1"; }

limits_are_never_rewritten() {
  make_container 72 144M
  mkdir "$cgroup/inner"
  echo +memory >"$cgroup/cgroup.subtree_control"
  echo 300M >"$cgroup/inner/memory.max"
  echo 8M >"$cgroup/inner/memory.min"
  list_limits >/tmp/limits
  start_lone_host
  start_puppet in_cgroup pod/job/inner unlimited
  await "has_margin 72 && is_listed job"
  expect_same_limits "now that it has been found"
  perform "grow 80"
  is_paged || fail "no page has left"
  expect_same_limits "now that it is paged"
  spillway attach --cgroup "$cgroup" 3>&- 2>/tmp/attach &
  await "grep -q 'attached to' /tmp/attach"
  expect_same_limits "now that it is attached"
  ! spillway swap off || fail "the swap went off, though its pages do not fit"
  expect_same_limits "after a swap off that was refused"
  check_with_room_and_end
  spillway swap off
  await has_no_margin
  expect_same_limits "after swap off"
  remove_container
  stop_host
}

an_owners_memory_high_stays() {
  make_container 144 144M
  echo 72M >"$cgroup/memory.high"
  start_puppet in_cgroup pod/job unlimited
  await "is_listed job"
  perform "grow 80"
  is_paged || fail "no page has left"
  echo 160M >"$cgroup/memory.max"
  signal_agent TERM
  await agent_is_gone
  start_agent
  await "is_listed job"
  [ "$(cat "$cgroup/memory.high")" = $((72 * MIB)) ] || fail "its memory.high is $(cat "$cgroup/memory.high")"
  echo max >"$cgroup/memory.high"
  check_with_room_and_end
  remove_container
}

can_be_resized_either_way() {
  start_container 72 144M
  echo 128M >"$cgroup/memory.max"
  await "has_margin 128"
  perform "grow 96" check
  [ "$(cat "$cgroup/memory.swap.current")" = 0 ] || fail "it is paged, though it fits its new limit"
  say "a limit under what is resident"
  echo 160M >"$cgroup/memory.swap.max"
  echo 80M >"$cgroup/memory.max"
  await "has_margin 80"
  { has_limit 80 && is_paged; } || fail "the limit does not hold"
  spillway status --json | grep -q "\"allowance_bytes\": $((160 * MIB))" || fail "the status has another allowance"
  echo max >"$cgroup/memory.max"
  await has_no_margin
  check_with_room_and_end
  remove_container
}

# is_killed_by_the_kernel COMMAND...: and the container's other process lives.
is_killed_by_the_kernel() {
  start_container 72 16M
  rm -f /tmp/ended
  (in_cgroup pod/job/inner unlimited "$@" || echo $? >/tmp/ended) 3>&- &
  await "[ -s /tmp/ended ]"
  grep -q -x 137 /tmp/ended || fail "$1 has ended with $(cat /tmp/ended)"
  expect_kills 1
  perform check
  await "has_margin 72"
  ends_with 0
  remove_container
}

past_its_allowance_the_kernel_kills() {
  is_killed_by_the_kernel page_checker hold anonymous 120 /tmp
  say "memory that cannot be paged"
  truncate -s 120M /var/tmp/index
  is_killed_by_the_kernel lock_file /var/tmp/index /tmp/locked
}

# outlives_the_agent SIGNAL
outlives_the_agent() {
  start_container 72 144M
  list_limits >/tmp/limits
  perform "grow 76"
  signal_agent "$1"
  [ "$1" = STOP ] || await "agent_is_gone && has_no_margin"
  perform "grow 8"
  is_paged || fail "no page has left"
  expect_same_limits "after SIG$1"
  if [ "$1" = STOP ]; then signal_agent CONT; else start_agent; fi
  await "has_margin 72 && is_listed job"
  expect_same_limits "under the next agent"
  check_with_room_and_end
  remove_container
}

the_kernel_kills_without_an_agent() {
  start_container 72 16M
  signal_agent KILL
  send "grow 120"
  await has_answered
  ends_with 137
  expect_kills 1
  remove_container
  start_agent
}

# The slice is closed as system.slice is, and the container as by Docker's --memory-swap or the kubelet's NoSwap.
what_has_not_opted_in_is_never_paged() {
  in_closed_cgroup services.slice unlimited true
  echo +memory >"$top/services.slice/cgroup.subtree_control"
  make_container 32 0
  start_lone_host "attach_under = \"$POD\""
  for name in services.slice/service pod/job; do
    mkdir -p "$top/$name"
    start_checker small hold anonymous 1 in_cgroup $name 32
    sleep 1
    # The kernel can kill a second time before its first victim's memory is free.
    xargs <"$top/$name/cgroup.procs" -n 1 sh -c 'echo -1000 >/proc/$0/oom_score_adj'
    start_checker large hold anonymous 40 in_cgroup $name 32
    finish_checker large 137
    finish_checker small 0
    grep -q -x max "$top/$name/memory.high" || fail "$name has been given a margin"
    grep -q -x $((32 * MIB)) "$top/$name/memory.max" || fail "$name has been given another limit"
    grep -q -x "oom_kill [1-9]" "$top/$name/memory.events" || fail "it was not the kernel that killed in $name"
    grep -q -x 0 "$top/$name/memory.oom.group" || fail "$name would be killed as a whole"
  done
  in_cgroup services.slice/service unlimited spillway run --memory 16M -- true 2>&1 | grep spillway.slice ||
    fail "a job in a closed slice was not refused with the remedy"
  ! timeout 20 spillway attach --cgroup "$top/services.slice/service" || fail "it has attached in a closed slice"
  ! grep -v -x 0 "$top/services.slice/memory.swap.max" "$cgroup/memory.swap.max" || fail "those have been opened"
  grep -q -x "pswpout 0" /proc/vmstat || fail "pages went to swap"
}

# It follows the scene above, whose agent has the default total_multiple.
attach_under_gives_an_allowance_once() {
  cgroup=$POD/found
  start_puppet in_cgroup pod/found 72
  await "has_margin 72 && ! grep -q max $cgroup/memory.swap.max"
  has_limit 72 || fail "its limit is $(cat "$cgroup/memory.max")"
  echo 100M >"$cgroup/memory.swap.max"
  signal_agent KILL
  await agent_is_gone
  start_agent
  await "has_margin 72 && is_listed found"
  perform "grow 80"
  [ "$(cat "$cgroup/memory.swap.max")" = $((100 * MIB)) ] || fail "the owner's allowance has been replaced"
  check_with_room_and_end
}

# With a swap_size of 64M, which a neighbour uses up.
waits_while_swap_size_is_used_up() {
  start_checker neighbour hold anonymous 1 in_cgroup neighbour unlimited
  in_cgroup neighbour unlimited dd if=/dev/zero of=/dev/shm/hog bs=1M count=72
  await 'echo 72M >$top/neighbour/memory.reclaim; grep -q -E "^SwapFree: *[0-9]{1,3} kB" /proc/meminfo'
  start_container 72 96M
  spillway doctor | grep "^warn.*allowances add up" || fail "the doctor does not say that the allowances are too large"
  send "grow 88"
  await 'is_listed "waiting for swap" || has_answered'
  sleep 10
  expect_kills 0
  rm /dev/shm/hog
  perform "grow 1"
  check_with_room_and_end
}

# As ZGC does, it gives a file in memory its size, and then allocates all of it in one call.
one_fallocate_may_pass_a_resident_size() {
  make_container 400 0
  start_puppet in_cgroup pod/job unlimited
  spillway attach --cgroup "$cgroup" --memory 192M 3>&- &
  await "is_listed job"
  in_cgroup pod/job unlimited sh -c 'truncate -s 216M /dev/shm/heap && fallocate -l 216M /dev/shm/heap' ||
    fail "the call has failed"
  await '[ "$(cat "$cgroup/memory.current")" -le $((192 * MIB)) ]'
  has_limit 400 || fail "its limit is $(cat "$cgroup/memory.max")"
  rm /dev/shm/heap
  ends_with 0
}
