# shellcheck shell=dash disable=SC2016
# What test_crowded_renewal.py runs, after sweep.sh and unswept.sh.
SLICE=/sys/fs/cgroup/slice
HOST=/var/tmp/cluster/host0

in_the_slice() {
  sh -c 'echo $$ >"$0/cgroup.procs" && echo $$ >/tmp/survivor/pid
    until [ -s /tmp/attached ] && [ -s /tmp/victim/pid ]; do sleep 0.1; done
    exec "$@"' $SLICE/job "$@"
}

slice_was_full() { [ "$(cat $SLICE/memory.peak)" -ge "$(cat $SLICE/memory.max)" ]; }

# leave_room MIB: for so many more of pages, at two copies on three donors.
leave_room() {
  for host in /var/tmp/cluster/host[123]; do
    spillway lend --agent "$host/agent.sock" $(($(figures "$host" lent_bytes | head -n 1) + $1 * 1024 * 1024 * 2 / 3))
  done
}

# a_neighbour_ends JOB ROOM, in MiB. Bug 1120. All but 10 MiB of the job are spread over the four areas.
a_neighbour_ends() {
  local starter
  echo +memory >/sys/fs/cgroup/cgroup.subtree_control
  mkdir -p $SLICE/job
  echo +memory >$SLICE/cgroup.subtree_control
  echo 16M >$SLICE/job/memory.max
  echo 17M >$SLICE/memory.max
  start_checker survivor hold anonymous "$1" in_the_slice taskset 1 &
  starter=$!
  await '[ -s /tmp/survivor/pid ]'
  spillway attach --cgroup $SLICE/job --announce >/tmp/attached &
  await '[ -s /tmp/attached ]'
  start_checker victim hold anonymous 48 contained victim taskset 1
  wait $starter
  await "grep -q '^Writeback: *0' /proc/meminfo"
  ! slice_was_full || fail "the slice was full before any renewal"
  leave_room "$2"
  kill_victim
  await "slice_was_full || has_logged 'were renewed|then try again|Page-outs will wait' || ! sleep 0.2"
  say "the slice's peak is $(cat $SLICE/memory.peak)"
  grep -E "renew|try again|Page-outs will wait" $HOST/*.log | head -n 20
  ! slice_was_full || fail "the renewal has filled the slice"
  ! has_logged 'Page-outs will wait' || fail "the renewal has filled the pool"
}

# The job gets room for all of its pages, and checks them.
check_the_survivor() {
  echo max >$SLICE/memory.max
  await 'spillway swap off'
  finish_checker survivor 0
}

# Bug 460. The pool is full for a moment, and a renewal begins just as it has room again.
a_lack_of_room_passes() {
  local cgroup starter
  leave_room 24
  start_checker job hold anonymous 48 contained job &
  starter=$!
  await "has_logged 'Page-outs will wait'"
  cgroup=/sys/fs/cgroup/memory$(sed -n 's/.*:memory://p' "/proc/$(cat /tmp/job/pid)/cgroup")
  sleep 2
  leave_room 200
  await 'spillway swap renew'
  wait $starter
  say "its peak is $(cat "$cgroup/memory.max_usage_in_bytes")"
  [ "$(cat "$cgroup/memory.max_usage_in_bytes")" -le $((24 * 1024 * 1024)) ] || fail "that is too much"
  finish_checker job 0
}

# What is left of bug 460: dead pages can only go if live ones pass the limit.
a_renewal_has_no_room() {
  local cgroup
  start_checker job hold anonymous 64 contained job
  cgroup=$(dirname "$(find /sys/fs/cgroup -name memory.peak -path '*/spillway-*')")
  leave_room 0
  spillway swap renew
  say "its peak is $(cat "$cgroup/memory.peak")"
  [ "$(cat "$cgroup/memory.peak")" -le $((20 * 1024 * 1024)) ] || verdict=3
  spillway swap off
  finish_checker job 0
  exit "$verdict"
}
