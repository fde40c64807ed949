# shellcheck shell=dash disable=SC2016,SC2154
# When turning swap off may give pages up. test_giving_up.py runs these after server_faults.sh.

# Bug 2004. Each page takes a round trip of its own, and no slot is freed until the last has come.
a_forked_jobs_pages_come_home() {
  start_checker family hold fork 21 paged
  sysctl vm.page-cluster=0
  say "turning it off"
  spillway swap off --force 2>/tmp/log || fail "it says $(cat /tmp/log)"
  say "it is off"
  ! grep "giving up" /tmp/log || fail "it took reads that were ending for a standstill"
  finish_checker family 0
}

leave_a_file_in_swap() {
  paged sh -c 'dd if=/dev/urandom bs=1M count=24 iflag=fullblock | tee /dev/shm/left | md5sum >/tmp/sum'
}

# kill_hosts HOST...
kill_hosts() {
  for host; do
    agent=$(agent_of "$host")
    kill -KILL "$agent"
    await "! kill -0 $agent"
  done
}

# start_hosts HOST...
start_hosts() {
  for host; do
    setsid spillway agent --config "$CLUSTER/$host/agent.toml" >>"$CLUSTER/$host/agent.log" 2>&1 &
    await "SPILLWAY_AGENT=$CLUSTER/$host/agent.sock spillway status >/dev/null"
  done
}

# spares_the_reader ARGUMENT...
spares_the_reader() {
  say "$*"
  ! spillway "$@" 2>/tmp/log || fail "it has turned the swap off"
  grep "process $reader (sleep) has pages in swap" /tmp/log || fail "it says $(cat /tmp/log)"
}

# Bugs 991, 1231 and 2233. The reader never opted in, and has only opened the file, whose tmpfs no list shows.
only_force_takes_a_bystanders_pages() {
  leave_a_file_in_swap
  sleep 1000 </dev/shm/left &
  reader=$!
  await "readlink /proc/$reader/fd/0 | grep -q left"
  umount -l /dev/shm
  kill_hosts host1 host2 host3
  spares_the_reader swap off --force-if-unused
  spares_the_reader cluster down --dir "$CLUSTER"
  kill_hosts host0
  kill_server_and_standby
  await "! kill -0 $server && ! kill -0 $standby"
  spares_the_reader swap recover
  start_hosts host1 host2 host3
  md5sum <"/proc/$reader/fd/0" | cmp - /tmp/sum || fail "the file is not as it was"
}

# Bug 2234. Whoever would change its mappings waits for the page too, and then so does whoever would read them.
a_waiting_process_holds_no_command_up() {
  leave_a_file_in_swap
  kill_hosts host1 host2 host3
  lock_file /dev/shm/left /tmp/locked &
  waiter=$!
  await "grep -q shmem_swapin /proc/$waiter/stack && [ -e $SWAP/unreachable ]"
  echo 5 >"/proc/$waiter/clear_refs" &
  await "grep -q clear_refs /proc/$!/stack"
  (! spillway cluster down --dir "$CLUSTER" 2>/tmp/log) &
  await "grep 'process $waiter cannot be examined' /tmp/log"
  start_hosts host1 host2 host3
  await "[ -e /tmp/locked ]"
}

# Bug 2280.
a_file_on_an_overlay_is_in_use() {
  mkdir /dev/shm/upper /dev/shm/work /tmp/lower /tmp/merged
  mount -t overlay overlay -o lowerdir=/tmp/lower,upperdir=/dev/shm/upper,workdir=/dev/shm/work /tmp/merged
  paged dd if=/dev/urandom of=/tmp/merged/left bs=1M count=24
  sleep 1000 </tmp/merged/left &
  reader=$!
  kill_hosts host1 host2 host3
  spares_the_reader swap off --force-if-unused
  start_hosts host1 host2 host3
}

# Bugs 1080 and 2281.
pages_that_nobody_has_are_given_up() {
  leave_a_file_in_swap
  echo 0 | tee /sys/block/ublkb*/queue/iostats
  kill_hosts host1 host2 host3
  expect_areas_removed_by spillway swap off --force-if-unused
}

freeze_server() {
  await_successor none
  mkdir -p "$top/frozen"
  echo "$server" >"$top/frozen/cgroup.procs"
  echo 1 >"$top/frozen/cgroup.freeze"
  await "grep -q 'frozen 1' $top/frozen/cgroup.events"
}

# Bug 2190. The call of a killed command waits for the server, and would then turn an area on.
an_area_that_is_coming_on_is_waited_for() {
  paged true
  kill_hosts host0
  awk '/^\/dev/ {print $1}' /proc/swaps | xargs swapoff
  freeze_server
  spillway swap recover &
  await "cat /proc/[0-9]*/stack | grep -q sys_swapon"
  kill -KILL $!
  spillway swap off &
  sleep 3
  [ ! -e "$SWAP/closed" ] || fail "it has told the server to free all pages"
  echo 0 >"$top/frozen/cgroup.freeze"
  wait $! || fail "swap off has failed"
  ! grep ^/dev /proc/swaps || fail "an area is still on"
}

# Bug 2004. No signal wakes a frozen server, and its pages are all on healthy donors.
force_spares_the_pages_of_a_frozen_server() {
  start_checker holder hold anonymous 24 paged
  freeze_server
  ! spillway swap off --force || fail "it has turned the swap off"
  echo 0 >"$top/frozen/cgroup.freeze"
  finish_checker holder 0
}
