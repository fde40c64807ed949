# shellcheck shell=dash disable=SC2016,SC2154
# What test_ways_in.py runs, after real_host.sh and jobs.sh.

# start_attach OPTION...
start_attach() {
  : >/tmp/log
  spillway attach --cgroup "$cgroup" "$@" 2>>/tmp/log 3>&- &
  attach=$!
  await "grep -q 'attached to' /tmp/log"
}

expect_all_resident() {
  wait "$attach" || fail "attach has failed: $(cat /tmp/log)"
  grep -q "every page is resident" /tmp/log || fail "attach says $(cat /tmp/log)"
}

# Bug 2018.
attach_heeds_the_limit_of_the_slice() {
  say "a slice's limit"
  mkdir "$top/slice"
  echo +memory >"$top/slice/cgroup.subtree_control"
  echo 40M >"$top/slice/memory.max"
  cgroup=$top/slice/service
  start_puppet in_closed_cgroup slice/service 24
  start_attach --total 128M
  perform "grow 48"
  echo 96M >"$cgroup/memory.max"
  kill "$attach"
  await "grep -q 'let go\|letting go' /tmp/log"
  grep "cannot let go.* $top/slice has" /tmp/log || fail "attach says $(cat /tmp/log)"
  echo 96M >"$top/slice/memory.max"
  kill "$attach"
  expect_all_resident
  perform check
  ends_with 0
}

# Bug 367. The kernel's counts cannot tell so little from nothing.
attach_reads_small_files_in() {
  say "files that nobody maps"
  cgroup=$top/files
  start_puppet in_cgroup files 96 sh -c 'head -c 131072 /dev/urandom | tee /dev/shm/named >/dev/shm/deleted &&
    exec 7</dev/shm/deleted && rm /dev/shm/deleted && exec "$0"'
  start_attach
  await 'echo 16M >"$cgroup/memory.reclaim"; [ "$(grep -c -x -E "(shmem|swapcached) 0" "$cgroup/memory.stat")" = 2 ]'
  kill "$attach"
  expect_all_resident
  signal_server STOP
  (cmp /dev/shm/named "/proc/$(pidof puppet)/fd/7" && touch /tmp/read) 3>&- &
  await "[ -e /tmp/read ]"
  signal_server CONT
  ends_with 0
}

attach_lets_go_once_the_agent_is_back() {
  say "a signal while the agent is away"
  cgroup=$top/patient
  start_puppet in_cgroup patient 96
  start_attach
  agent=$(cat /var/tmp/host/agent.pid)
  kill -KILL "$agent"
  await "! kill -0 $agent"
  kill "$attach"
  await "grep -q 'cannot let go' /tmp/log"
  start_agent
  await "grep -q 'letting go' /tmp/log"
  expect_all_resident
  ends_with 0
}

# Bug 2029. The lock keeps the agent from turning swap on.
start_host_amid_a_reload() {
  flock /run/spillway-swap.lock sh -c 'touch /run/locked; until [ -e /run/unlock ]; do usleep 50000; done' &
  await "[ -e /run/locked ]"
  start_lone_host &
  starter=$!
  await "spillway status >/dev/null"
  signal_agent HUP
  await "grep -q reloaded /var/tmp/host/agent.log"
  touch /run/unlock
  wait $starter
}
