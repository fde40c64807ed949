# shellcheck shell=dash disable=SC2016,SC2154
# A job that fits its total waits, and is neither killed nor sees a call fail.
# test_jobs_in_guests.py runs these after jobs.sh. Those that call hog_swap need a host with 64 MiB of swap.

waits_or_has_ended() { grep -q "is waiting, with" /var/tmp/cluster/host0/agent.log || ! kill -0 "$job"; }
is_past_its_limit() { [ "$(cat "$cgroup/memory.current")" -gt $((16 * MIB + MIB / 4)) ] || ! kill -0 "$job"; }

# Takes 48 MiB of the swap, until /dev/shm/hog is removed.
hog_swap() {
  spillway run --memory 8M -- dd if=/dev/zero of=/dev/shm/hog bs=64k count=864
  : >/var/tmp/cluster/host0/agent.log
}

# Bug 370.
makes_one_fallocate_larger_than_its_limit() {
  start_puppet spillway run --memory 192M --total 256M -- sh -c 'fallocate -l 216M /dev/shm/heap && exec "$0"'
  cgroup=$(echo "$top"/spillway-"$job"-*)
  await '[ "$(cat "$cgroup/memory.current" || cat "$cgroup/$limit_file")" -le $((192 * MIB)) ]'
  rm /dev/shm/heap
  ends_with 0
}

# Only such a call may pass the limit.
holds_the_limit_while_it_writes_a_tmpfs_file() {
  start_puppet spillway run --memory 16M -- sh -c 'dd if=/dev/zero of=/dev/shm/file bs=64k count=512 && exec "$0"'
  [ "$(cat "$top"/spillway-"$job"-*/"$peak_file")" -le $((16 * MIB)) ] || fail "it has passed its limit"
  rm /dev/shm/file
  ends_with 0
}

# Bug 839.
holds_the_limit_through_small_fallocates() {
  start_puppet spillway run --memory 32M -- sh -c 'memory_habits reserves 96 && exec "$0"'
  peak=$(cat "$top"/spillway-"$job"-*/"$peak_file")
  say "its peak is $((peak / MIB)) MiB"
  [ "$peak" -le $((40 * MIB)) ] || fail "it has passed its limit"
  ends_with 0
}

# Bug 988.
makes_four_large_fallocates_at_once() {
  spillway run --memory 128M --total 600M -- sh -c '
    for n in 1 2 3 4; do fallocate -l 120M /dev/shm/part$n || touch /tmp/refused & done; wait; rm /dev/shm/part?'
  [ ! -e /tmp/refused ] || fail "a call has failed"
}

# Bug 828.
reader_of_an_ended_jobs_file_lives() {
  spillway run --memory 16M -- sh -c 'yes | head -c 100663296 >/dev/shm/left'
  spillway run --memory 24M --total 30M -- md5sum /dev/shm/left || fail "the status is $?"
  rm /dev/shm/left
  await '! ls -d "$top"/spillway-[0-9]* >/dev/null'
}

# Its processes reclaim far more than they need, and so fill its share with copies.
crowd_that_fits_its_two_limits_ends() {
  echo always >/sys/kernel/mm/transparent_hugepage/enabled
  spillway run --memory 128M --borrow-limit 32M --disk-limit 16M -- sh -c '
    for n in $(seq 18); do mkdir /tmp/$n; page_checker hold anonymous 8 /tmp/$n & jobs="$jobs $!"; done
    for job in $jobs; do wait $job || exit; done' &
  job=$!
  await '[ "$(ls /tmp/*/filled | wc -l)" = 18 ]'
  for n in $(seq 18); do touch "/tmp/$n/stop"; done
  ends_with 0
}

# Bug 364, on version 2.
waits_for_full_swap_without_an_agent() {
  hog_swap
  start_run --memory 16M --total 96M
  signal_agent STOP
  send "grow 4" "load 32"
  await is_past_its_limit
  rm /dev/shm/hog
  perform check
  signal_agent CONT
  ends_with 0
}

waits_for_a_stalled_device_without_an_agent() {
  start_run --memory 16M --total 96M
  signal_agent STOP
  signal_server STOP
  send "grow 14" "load 6"
  sleep 45 # It takes the throttle this long to let the container past its limit.
  signal_server CONT
  perform check
  signal_agent CONT
  ends_with 0
}

# On version 2, where a job's memory.max is not its limit.
reads_its_limit() {
  [ "$(spillway run --memory 16M -- cat /sys/fs/cgroup/memory.max)" = $((16 * MIB)) ] || fail "it reads another limit"
}

# Bug 368.
shows_a_stalled_page_in() {
  start_run --memory 64M
  perform "grow 20"
  if is_v2; then reclaim=memory.reclaim; else reclaim=memory.force_empty; fi
  await 'echo 20M >"$cgroup/$reclaim"; grep -q "^SwapCached: *0 " /proc/meminfo &&
    grep -q -E "^VmSwap:.*[0-9]{5} kB" "/proc/$(pidof puppet)/status"'
  : >/var/tmp/cluster/host0/agent.log
  signal_server STOP
  send check
  await waits_or_has_ended
  await 'is_listed "waiting for swap"'
  signal_server CONT
  ends_with 0
}

# Bug 374.
ends_with_its_run_after_swap_off() {
  start_run --memory 16M
  spillway swap off
  kill -KILL "$job"
  await "[ ! -d $cgroup ]"
}
