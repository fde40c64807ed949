# shellcheck shell=dash disable=SC2154
# How to drive a puppet, and the checks of test_jobs_in_guests.py. It follows guest.sh.

has_answered() { [ "$(wc -l </run/answers)" -ge "$asked" ] || ! kill -0 "$job" 2>/dev/null; }
has_limit() { [ "$(cat "$cgroup/$limit_file")" = $(($1 * MIB)) ]; }
# On version 2 it is the throttle that holds a job of `run`, 3 MiB under these small limits.
is_held_to() {
  if is_v2; then
    [ "$(cat "$cgroup/memory.high")" = $((($1 - 3) * MIB)) ] && [ "$(cat "$cgroup/memory.current")" -le $(($1 * MIB)) ]
  else
    has_limit "$1"
  fi
}
is_listed() { spillway status 2>/dev/null | grep -q "$1"; }
signal_agent() { kill "-$1" "$(cat "${SPILLWAY_AGENT%.sock}.pid")"; }
signal_server() { kill "-$1" "$(cat /run/spillway-swap/serving)"; }

send() {
  asked=$((asked + $#))
  echo "$@" >&3
}

perform() {
  send "$@"
  await has_answered
  [ "$(grep -c ok /run/answers)" = "$asked" ] || fail "the puppet has ended"
}

# start_puppet WRAPPER...
start_puppet() {
  rm -f /run/commands
  mkfifo /run/commands
  "$@" puppet >/run/answers </run/commands &
  job=$! asked=0
  exec 3>/run/commands
  perform "grow 1"
}

start_run() {
  start_puppet spillway run "$@" --
  cgroup=$(echo "$top"/spillway-"$job"-*)
}

# ends_with STATUS
ends_with() {
  exec 3>&-
  status=0
  wait "$job" || status=$?
  [ $status = "$1" ] || fail "the status is $status, not $1"
}

# The lock stands for a slow host. Only the first container has to wait for swap to be turned on.
waits_for_swap_to_be_turned_on() {
  flock /run/spillway-swap.lock sh -c 'touch /run/locked; sleep 25' &
  await "[ -e /run/locked ]"
  start_run --memory 16M
  perform "grow 18" check
  await "is_held_to 16"
  ends_with 0
}

holds_the_limit_and_the_total() {
  start_run --memory 16M --total 32M
  perform "grow 18" "memfd 8" check write check
  [ "$(cat "$cgroup/$peak_file")" -le $((16 * MIB)) ] || fail "its peak is $(cat "$cgroup/$peak_file"), not 16 MiB at most"
  send "grow 16"
  await has_answered
  sleep 1
  ends_with 137
}

# Version 2 pages from 61 MiB. The puppet has up to 1.8 MiB before it grows here, and the kernel charges up
# to 256 KiB ahead for each processor, so there 58 is the most that fits.
pages_nothing_of_one_that_fits() {
  start_run --memory 64M
  if is_v2; then perform "grow 58"; else perform "grow 59"; fi
  perform check write
  is_held_to 64 || fail "it has not all of its room"
  is_listed " fits" || fail "it is not said to fit"
  grep -q "^Swap: *0 " "/proc/$(pidof puppet)/smaps_rollup" || fail "it fits, but has pages in swap"
  ends_with 0
}

# The device's queue can hold all of this container, which is when cgroup v2 gives up and kills.
waits_for_a_stalled_device() {
  start_run --memory 16M --total 96M
  signal_server STOP
  send "grow 24" "load 24"
  sleep 20
  spillway status | tail -n 1
  signal_server CONT
  perform check
  await "is_held_to 16"
  ends_with 0
}

# Its threads may then be waiting for the device, and cannot die.
has_a_new_agent_while_the_device_stalls() {
  start_run --memory 32M
  perform "grow 40"
  signal_server STOP
  send "grow 16"
  sleep 3
  kill -KILL "$(cat /var/tmp/cluster/host0/agent.pid)"
  sleep 1
  spillway agent --config /var/tmp/cluster/host0/agent.toml 2>>/var/tmp/cluster/host0/agent.log 3>&- &
  await "is_listed puppet"
  signal_server CONT
  perform check
  await "is_held_to 32"
  ends_with 0
}

# With `compressed_tier = false`.
keeps_out_of_zswap() {
  spillway swap off
  echo Y >/sys/module/zswap/parameters/enabled
  spillway run --memory 16M -- sh -c 'yes | head -c 33554432 >/dev/shm/compressible'
  grep -q "^Zswapped: *0 " /proc/meminfo || fail "zswap has its pages"
  rm /dev/shm/compressible
  spillway swap off
  grep -q Y /sys/module/zswap/parameters/enabled || fail "the host has not got its zswap back"
}

outlives_the_hosts_swap() {
  start_run --memory 16M
  perform "grow 32"
  spillway swap off
  perform check "grow 8"
  ends_with 0
}

# Bug 2038, on version 2. Only a thread of its own that allocates would make it page.
comes_down_from_a_small_excess_while_idle() {
  cgroup=$top/idle
  mkdir $cgroup
  echo $((96 * MIB)) >$cgroup/memory.max
  # shellcheck disable=SC2016
  start_puppet sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' $cgroup
  perform "memfd 32"
  spillway attach --cgroup $cgroup --memory 24M 3>&- &
  local attacher=$! part=0
  is_down() { [ "$(cat $cgroup/memory.current)" -le $((24 * MIB)) ]; }
  await is_down
  signal_agent STOP
  # What another process reads back is charged to the container. An unfinished reclaim may take it out again.
  while [ "$(cat $cgroup/memory.current)" -lt $((25 * MIB)) ]; do
    dd if=/proc/"$job"/fd/3 of=/dev/null bs=256k count=1 skip=$((part % 128)) 2>/dev/null
    [ $((part += 1)) -lt 1024 ] || fail "reads do not take it past its size"
  done
  signal_agent CONT
  await is_down
  perform check
  ends_with 0
  wait $attacher
}

# Bug 2030. The file gains pages while its size and its times stand still, as in one large fallocate.
holds_the_limit_while_it_fills_a_memfd_by_windows() {
  start_run --memory 32M
  perform "windows 64"
  [ "$(cat "$cgroup/$peak_file")" -le $((40 * MIB)) ] || fail "its peak is $(cat "$cgroup/$peak_file"), not 40 MiB at most"
  ends_with 0
}

# Bug 2231. The shell's children take faults much faster than the call allocates once it meets the limit.
makes_a_large_fallocate_beside_faults() {
  # shellcheck disable=SC2016
  spillway run --memory 128M --total 600M -- sh -c '
    for n in 1 2 3 4 5 6 7 8; do (while :; do dd if=/dev/zero of=/dev/null bs=1M count=1 2>/dev/null; done) & busy="$busy $!"; done
    sleep 1; fallocate -l 200M /dev/shm/heap; status=$?; kill $busy; rm /dev/shm/heap; exit $status' || fail "the call has failed"
}

# Bug 2200. The kernel removes no folder that something is mounted on.
keeps_its_status_though_its_cgroup_stays() {
  start_run --memory 16M
  mkdir "$cgroup/covered"
  mount -o bind "$cgroup/covered" "$cgroup/covered"
  kill -KILL "$(cat "$cgroup/cgroup.procs")"
  ends_with 137
  umount -l "$cgroup/covered" # The agent may be looking into it.
  await "[ ! -d $cgroup ]"
}

lets_go() {
  cgroup=$top/attached
  mkdir $cgroup
  echo $((96 * MIB)) >$cgroup/$limit_file
  # shellcheck disable=SC2016
  start_puppet sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' $cgroup
  perform "grow 48"
  if is_v2; then
    spillway attach --cgroup $cgroup --memory 24M 3>&- &
    await "[ \$(cat $cgroup/memory.current) -le $((24 * MIB)) ]"
    perform "memfd 16" check
  else
    spillway attach --cgroup $cgroup 3>&- &
    await "is_listed attached && echo 24M >$cgroup/$limit_file"
    perform "memfd 16" check
    echo 96M >$cgroup/$limit_file
  fi
  kill $!
  wait $!
  has_limit 96 || fail "its limit is $(cat $cgroup/$limit_file)"
  # Its own allowance has no end, so it has a margin again.
  ! is_v2 || await "grep -q -x $((90 * MIB)) $cgroup/memory.high"
  grep -q "^Swap: *0 " /proc/"$job"/smaps_rollup || fail "it has pages in swap"
  perform check
  ends_with 0
}
