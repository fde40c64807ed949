# shellcheck shell=dash disable=SC2016,SC2154
# A job that fits its total waits, and is neither killed nor sees a call fail.
# test_adviser_guests.py runs these after adviser.sh, on a host with 64 MiB of swap.
enter='echo $$ >"$0/cgroup.procs" && exec "$@"'
signal_agent() { kill "-$1" "$(cat /var/tmp/cluster/host0/agent.pid)"; }
waits_or_has_ended() { grep -q "is waiting, with" /var/tmp/cluster/host0/agent.log || ! kill -0 "$job"; }
is_frozen() { (cd /sys/fs/cgroup/freezer/spillway-frozen-* && grep -q FROZEN freezer.state && grep -q . tasks); }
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

# On version 2, where memory.max is no longer the limit.
reads_its_limit_and_follows_its_owner() {
  [ "$(spillway run --memory 16M -- cat /sys/fs/cgroup/memory.max)" = $((16 * MIB)) ] || fail "it reads another limit"
  start_run --memory 16M --total 32M
  for size in 32 20; do
    echo ${size}M >"$cgroup/memory.max"
    await "is_held_to $size"
  done
  ends_with 0
}

reads_its_limit_under_the_hook() {
  cgroup=$top/hooked
  mkdir "$cgroup"
  echo 16M >"$cgroup/memory.max"
  start_puppet sh -c "$enter" "$cgroup" unshare -m
  echo "{\"pid\": $job, \"id\": \"hooked\", \"annotations\": {\"spillway.enable\": \"true\"}}" | spillway hook
  ! has_limit 16 || fail "the kernel would kill it at its limit"
  [ "$(cat "/proc/$job/root$cgroup/memory.max")" = $((16 * MIB)) ] || fail "it reads another limit"
  ends_with 0
}

# start_pod NAME OPTIONS...: as under Kubernetes, its limit is its container's, and its sandbox takes some of it.
start_pod() {
  pod=$top/$1 cgroup=$top/$1/container
  shift
  mkdir -p "$pod/sandbox" "$cgroup" /tmp/bundle
  [ "$limit_file" != memory.max ] || echo +memory >"$pod/cgroup.subtree_control"
  echo 16M | tee "$pod/$limit_file" >"$cgroup/$limit_file"
  sh -c "$enter" "$pod/sandbox" dd if=/dev/zero of=/dev/shm/sandbox bs=1M count=2
  sed 's/@/io.kubernetes.cri./g' >/tmp/bundle/config.json <<END
{"annotations": {"@container-type": "container", "@sandbox-namespace": "a", "@sandbox-name": "b", "@container-name": "c"}}
END
  start_puppet sh -c "$enter" "$cgroup"
  spillway attach --cgroup "$cgroup" --bundle /tmp/bundle "$@" 3>&- &
  attach=$!
  await "is_listed a/b/c"
}

pod_has_its_own_limit() { [ "$(cat "$pod/$limit_file")" = $((16 * MIB)) ]; }

# Bug 462, on version 2.
gives_a_pod_its_limit_back() {
  start_pod resized
  echo max >"$cgroup/memory.max"
  await 'grep -q -E "max|[0-9]{12}" "$pod/memory.max"'
  echo 16M >"$cgroup/memory.max"
  await "is_held_to 16"
  spillway swap off
  perform "grow 24"
  rm /dev/shm/sandbox
  ends_with 0
  wait $attach
  await pod_has_its_own_limit
}

# Bug 364.
waits_in_a_pod() {
  start_pod pod --total 96M
  hog_swap
  send "grow 36"
  await waits_or_has_ended
  rm /dev/shm/hog /dev/shm/sandbox
  perform "grow 1"
  ends_with 0
  wait $attach
  await "rmdir $cgroup"
  await pod_has_its_own_limit
}

# Bug 365. All of its growth is in one read(), which cannot be frozen.
finishes_a_call_when_swap_is_full() {
  hog_swap
  truncate -s 48M /var/tmp/sparse
  spillway run --memory 16M -- dd if=/var/tmp/sparse of=/dev/null bs=48M count=1 2>/tmp/dd &
  job=$!
  await waits_or_has_ended
  sleep 3
  rm /dev/shm/hog
  ends_with 0
  grep -q "^1+0 records in" /tmp/dd || fail "$(cat /tmp/dd)"
}

stop_agent_if_job_is_frozen() {
  is_frozen || return
  signal_agent STOP
  sleep 1
  is_frozen || ! signal_agent CONT
}

# Bug 365. The next agent has to thaw it. Without its cgroup, the hog's file is charged to its reader, and so stays in swap.
calls_wait_when_swap_is_full() {
  hog_swap
  await 'rmdir "$top"/spillway-[0-9]*; ! ls -d "$top"/spillway-[0-9]* >/dev/null'
  spillway run --memory 16M -- dd if=/dev/shm/hog of=/dev/shm/copy bs=64k &
  job=$!
  await "stop_agent_if_job_is_frozen || ! kill -0 $job"
  signal_agent KILL
  sleep 1
  kill -0 $job || fail "it has not waited"
  : >/dev/shm/hog
  spillway agent --config /var/tmp/cluster/host0/agent.toml 2>>/var/tmp/cluster/host0/agent.log &
  await '! kill -0 $job'
  ends_with 0
  rm /dev/shm/hog /dev/shm/copy
}

# Bug 368.
shows_a_stalled_page_in() {
  start_run --memory 16M
  perform "grow 20"
  echo 64M >"$cgroup/$limit_file"
  await "is_held_to 64"
  : >/var/tmp/cluster/host0/agent.log
  signal_server STOP
  send check
  await waits_or_has_ended
  await 'is_listed "waiting for swap"'
  signal_server CONT
  ends_with 0
}

# Bug 466. No record tells of this limit, as when the adviser writes one just as it is told to let go.
swap_off_raises_a_limit_that_has_just_changed() {
  start_run --memory 16M --total 48M
  signal_agent STOP
  echo 14M >"$cgroup/$limit_file"
  spillway swap off
  signal_agent CONT
  has_limit 48 || fail "its limit is $(cat "$cgroup/$limit_file")"
  ends_with 0
}

# Bug 374.
ends_with_its_run_after_swap_off() {
  start_run --memory 16M
  spillway swap off
  kill -KILL "$job"
  await "[ ! -d $cgroup ]"
}
