# shellcheck shell=dash disable=SC2016,SC2154
# Scenes for test_owners_limits.py, on cgroup v2. They follow adviser.sh and waiting.sh.

start_next_agent() {
  spillway agent --config /var/tmp/cluster/host0/agent.toml 2>>/var/tmp/cluster/host0/agent.log 3>&- &
  await "spillway status >/dev/null"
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

# hook_with ANNOTATIONS
hook_with() {
  echo "{\"pid\": $job, \"id\": \"twice\", \"annotations\": {\"spillway.enable\": \"true\"$1}}" | spillway hook
}

# Bug 837. The adviser has the container already, as it does beside `attach_under`.
hook_goes_by_the_owners_limit() {
  cgroup=$top/twice
  mkdir "$cgroup"
  echo 32M >"$cgroup/memory.max"
  start_puppet sh -c "$enter" "$cgroup" unshare -m
  spillway attach --cgroup "$cgroup" 3>&- &
  attach=$!
  await "! has_limit 32"
  hook_with ', "spillway.total": "48M"' || fail "a sound total was refused"
  hook_with ', "spillway.memory": "16M"' || fail "the resident size was refused"
  [ "$(cat "/proc/$job/root$cgroup/memory.max")" = $((32 * MIB)) ] || fail "it reads another total"
  ends_with 0
  wait $attach
}

# Bug 977.
attach_keeps_the_total_of_a_hooks_container() {
  cgroup=$top/hooked
  mkdir "$cgroup"
  echo 16M >"$cgroup/memory.max"
  start_puppet sh -c "$enter" "$cgroup" unshare -m
  hook_with ""
  before=$(cat "$cgroup/memory.swap.max")
  spillway attach --cgroup "$cgroup" 3>&- 2>/tmp/attach &
  attach=$!
  await "grep -q 'attached to' /tmp/attach"
  [ "$(cat "$cgroup/memory.swap.max")" = "$before" ] || fail "it has lost its total"
  ends_with 0
  wait $attach
}

# Bugs 850 and 462.
limits_come_back_when_the_agent_missed_the_end() {
  start_pod missed
  signal_agent KILL
  await "! spillway status >/dev/null"
  ends_with 0
  wait $attach
  has_limit 16 || fail "attach has left the limit at $(cat "$cgroup/$limit_file")"
  start_next_agent
  await pod_has_its_own_limit
  rm /dev/shm/sandbox
}

# Bug 849.
pod_has_its_limit_back_once_it_is_emptied() {
  start_pod emptied
  sh -c "$enter" "$pod/sandbox" dd if=/dev/zero of=/dev/shm/sandbox bs=1M count=20
  ends_with 0
  wait $attach
  rm /dev/shm/sandbox
  await pod_has_its_own_limit
}
