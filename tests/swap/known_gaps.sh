# shellcheck shell=dash disable=SC2016,SC2154
# Promises that Spillway does not keep yet. test_known_gaps.py runs one of these after
# jobs.sh, waiting.sh and scenes/common.sh.
ln -s cluster/host0 /var/tmp/host # Where bug_shows looks for the log.

has_ended() { ! kill -0 "$job"; }

# An orderly end could wait for the device.
end_at_once() {
  echo "script ended with status 0"
  reboot -n -f
}

# All of its growth is in one read(). Without rseq, or it could get SIGSEGV first (bug 440).
finishes_a_call_when_swap_is_full() {
  hog_swap
  truncate -s 48M /var/tmp/sparse
  GLIBC_TUNABLES=glibc.pthread.rseq=0 spillway run --memory 16M -- dd if=/var/tmp/sparse of=/dev/null bs=48M count=1 2>/tmp/dd &
  job=$!
  await waits_or_has_ended
  sleep 3
  rm /dev/shm/hog
  await has_ended
  ! grep -E "^0\+1 records in|Bad address|Cannot allocate memory" /tmp/dd || bug_shows "the call has failed"
  ends_with 0
  grep -q "^1+0 records in" /tmp/dd || fail "$(cat /tmp/dd)"
}

waiting_job_keeps_to_its_limit() {
  hog_swap
  start_run --memory 16M --total 96M
  for _ in $(seq 16); do
    in_cgroup "${cgroup#"$top"}" unlimited dd if=/dev/zero of=/dev/null bs=5M 3>&- &
  done
  ! within 60 '[ "$(cat "$cgroup/memory.current")" -gt $((32 * MIB)) ]' || bug_shows "it has twice its limit"
  end_at_once
}

total_holds_without_an_agent() {
  start_run --memory 16M --total 24M
  signal_agent STOP
  send "grow 48"
  await has_ended
  signal_agent CONT
  ends_with 137
}

attach_leaves_no_file_in_swap() {
  cgroup=$top/attached
  mkdir "$cgroup"
  echo 96M >"$cgroup/$limit_file"
  start_puppet in_cgroup attached unlimited sh -c 'head -c 262144 /dev/urandom >/dev/shm/small && exec "$0"'
  spillway attach --cgroup "$cgroup" --memory 16M 3>&- &
  attach=$!
  await "is_listed attached"
  await 'echo 16M >"$cgroup/memory.reclaim"; [ "$(grep -c -x -E "(shmem|swapcached) 0" "$cgroup/memory.stat")" = 2 ]'
  kill $attach
  within 30 "! kill -0 $attach" || end_at_once # It may refuse to let go.
  signal_server STOP
  (md5sum /dev/shm/small && touch /tmp/read) &
  within 20 "[ -e /tmp/read ]" || bug_shows "the file is still in swap"
  end_at_once
}

owner_may_raise_an_attached_limit() {
  cgroup=$top/attached
  start_puppet in_cgroup attached 64
  spillway attach --cgroup "$cgroup" --total 80M 3>&- &
  await "is_listed attached"
  echo 128M >"$cgroup/$limit_file" || bug_shows "the kernel refuses the higher limit"
  end_at_once
}

first_container_is_paged_once_the_agent_answers() {
  mkdir "$top/jobs"
  echo +memory >"$top/jobs/cgroup.subtree_control"
  cgroup=$top/jobs/first
  mkdir "$cgroup"
  echo 16M >"$cgroup/$limit_file"
  start_puppet in_cgroup jobs/first unlimited
  perform "grow 12"
  spillway cluster up --dir /var/tmp/cluster --hosts 1 --racks 1 --lend 0 \
    --set "$(printf 'engine = "swap"\nattach_under = "%s"' "$top/jobs")" 3>&-
  send "grow 8"
  await has_answered
  grep -q -x "oom_kill 0" /proc/vmstat || bug_shows "the kernel has killed it"
  ends_with 0
}

# write_through_a_ring LIMIT OPTION: it has 48 MiB of buffers. Sets $seconds.
write_through_a_ring() {
  seconds=$(date +%s)
  spillway run --memory "$1" -- fio --name=ring --thread --ioengine=io_uring --iodepth=48 --bs=1M \
    --rw=write --size=48M --filename=/var/tmp/written "$2" >/tmp/said 2>&1 &
  job=$!
  within 120 has_ended || bug_shows "it has not ended: $(spillway status | tail -n 1)"
  seconds=$(($(date +%s) - seconds))
  say "it took $seconds s"
}

pinning_more_than_the_limit_ends_in_a_kill() {
  write_through_a_ring 32M --fixedbufs=1
  ends_with 137
}

large_fallocates_keep_the_limit() {
  start_puppet spillway run --memory 192M -- \
    sh -c 'for name in 1 2 3 4 5 6; do fallocate -l 64M /dev/shm/$name || exit; done; exec "$0"'
  read -r peak <"$(find "$top" -name "spillway-$job-*")/$peak_file"
  [ "$peak" -le $((200 * MIB)) ] || bug_shows "its peak is $peak"
  end_at_once
}

# As ZGC does, it gives the file its size first.
holds_the_limit_through_one_large_fallocate() {
  start_puppet spillway run --memory 128M -- sh -c 'truncate -s 224M /dev/shm/heap && fallocate -l 224M /dev/shm/heap && exec "$0"'
  peak=$(cat "$top"/spillway-"$job"-*/"$peak_file")
  head -c $((224 * MIB)) /dev/zero | cmp - /dev/shm/heap
  rm /dev/shm/heap
  ends_with 0
  [ "$peak" -le $((136 * MIB)) ] || bug_shows "its peak is $((peak / MIB)) MiB"
}

no_container_takes_all_of_the_swap() {
  spillway run --memory 8M -- dd if=/dev/zero of=/dev/shm/hog bs=64k count=2048 &
  await 'is_listed "waiting for swap"'
  start_run --memory 16M
  send "grow 20"
  within 60 has_answered || bug_shows "it gets no swap"
  perform check
  end_at_once
}

# loan_is_called_when_the_agent_stops SIGNAL
loan_is_called_when_the_agent_stops() {
  start_run --memory 16M
  perform "grow 8"
  await 'spillway status --json | grep -q "\"local_lent_bytes\": [1-9]"'
  perform "grow 32" check
  has_a_loan() { [ "$(cat "$cgroup/memory.current")" -gt $((24 * MIB)) ]; }
  has_a_loan || fail "it uses no loan"
  signal_agent "$1"
  within 30 "! has_a_loan" || bug_shows "it keeps its loan"
  perform check
  end_at_once
}

is_killed_past_its_allowance_beside_a_paused_agent() {
  spillway run --memory 16M -- true
  mkdir "$top/job"
  echo 16M >"$top/job/memory.swap.max"
  start_puppet in_cgroup job 1024
  await "! grep -q max $top/job/memory.high"
  signal_agent STOP
  send "grow 1100"
  await "grep -q '^high [1-9]' $top/job/memory.events"
  within 15 has_ended || bug_shows "it crawls"
  ends_with 137
}
