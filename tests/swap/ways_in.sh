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

# page_out_and_limit CGROUP MIB: no allocation meets the limit, so the kernel has no cause to kill.
page_out_and_limit() {
  await "echo 64M >$1/memory.reclaim; [ \$(cat $1/memory.current) -le $((($2 - 16) * MIB)) ]"
  echo "$2M" >"$1/memory.max"
}

# expect_refusal REASON
expect_refusal() {
  kill "$attach"
  await "grep -q 'let go\|letting go' /tmp/log"
  grep "cannot let go.* $1" /tmp/log || fail "attach says $(cat /tmp/log)"
}

# Bug 2018.
attach_heeds_the_limit_of_the_slice() {
  say "a slice's limit"
  mkdir "$top/slice"
  echo +memory >"$top/slice/cgroup.subtree_control"
  cgroup=$top/slice/service
  start_puppet in_closed_cgroup slice/service 96
  start_attach --total 192M
  perform "grow 40"
  page_out_and_limit "$top/slice" 32
  expect_refusal "$top/slice has"
  echo 96M >"$top/slice/memory.max"
  kill "$attach"
  expect_all_resident
  perform check
  ends_with 0
}

# Bug 2230. The pages of either fit the slice. The first is held up while it reads its own in.
attaches_take_turns() {
  say "two at once"
  mkdir "$top/pair"
  echo +memory >"$top/pair/cgroup.subtree_control"
  for name in first second; do
    start_checker $name hold anonymous 32 in_cgroup pair/$name 96
    spillway attach --cgroup "$top/pair/$name" 2>/tmp/$name/log &
    echo $! >/tmp/$name/attach
    await "grep -q 'attached to' /tmp/$name/log"
  done
  await "echo 64M >$top/pair/memory.reclaim; [ \$(cat $top/pair/memory.current) -le $((8 * MIB)) ]"
  echo 52M >"$top/pair/memory.max"
  signal_server STOP
  for name in first second; do
    kill "$(cat /tmp/$name/attach)"
    # One lock is its claim on the cgroup.
    await "[ \$(grep -c 'FLOCK.*WRITE $(cat /tmp/$name/attach) ' /proc/locks) = 2 ]"
  done
  signal_server CONT
  await "grep -q 'letting go' /tmp/first/log && grep -q 'let go\|letting go' /tmp/second/log"
  grep "cannot let go" /tmp/second/log || fail "both have let go"
  echo max >"$top/pair/memory.max"
  finish_checker first 0
  finish_checker second 0
}

# Bug 2122.
attach_heeds_an_inner_limit() {
  say "an inner limit"
  cgroup=$top/outer
  mkdir "$cgroup"
  echo +memory >"$cgroup/cgroup.subtree_control"
  echo 128M >"$cgroup/memory.max"
  echo 0 >"$cgroup/memory.swap.max"
  start_puppet in_cgroup outer/step 64
  start_attach --total 256M
  perform "grow 40"
  page_out_and_limit "$cgroup/step" 32
  expect_refusal "$cgroup/step has"
  echo 64M >"$cgroup/step/memory.max"
  kill "$attach"
  expect_all_resident
  perform check
  ends_with 0
}

# Bug 2120. Its heap alone would fit.
a_locked_file_takes_room() {
  say "a locked file"
  cgroup=$top/locking
  start_puppet in_closed_cgroup locking 128
  start_attach --total 256M
  in_cgroup locking unlimited sh -c 'dd if=/dev/zero of=/var/tmp/index bs=1M count=24 conv=fsync &&
    exec lock_file /var/tmp/index /tmp/locked' 3>&- &
  await "[ -e /tmp/locked ]"
  perform "grow 40"
  page_out_and_limit "$cgroup" 56
  ! spillway swap off 2>/tmp/refusal || fail "the swap went off"
  grep "$cgroup has" /tmp/refusal || fail "swap off says $(cat /tmp/refusal)"
  expect_refusal "does not fit"
  kill "$(pidof lock_file)"
  echo 128M >"$cgroup/memory.max"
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

# Bug 2128. A signal that it had taken would be pending until the stop ended.
attach_may_ignore_a_hangup() {
  say "a hangup under nohup"
  cgroup=$top/lasting-session
  start_puppet in_cgroup lasting-session 96
  trap '' HUP
  start_attach
  trap - HUP
  kill -STOP "$attach"
  await "grep -q '^State:.T' /proc/$attach/status"
  kill -HUP "$attach"
  grep -q '^ShdPnd:.*0$' "/proc/$attach/status" || fail "it has taken the signal"
  kill -CONT "$attach"
  kill "$attach"
  expect_all_resident
  ends_with 0
}

# Bug 2126.
a_small_area_is_no_room() {
  say "beside a small area"
  cgroup=$top/large
  start_puppet in_cgroup large 96
  perform "grow 56"
  page_out_and_limit "$cgroup" 32
  dd if=/dev/zero of=/var/tmp/own bs=1M count=4 && chmod 600 /var/tmp/own && mkswap /var/tmp/own
  swapon /var/tmp/own
  ! spillway swap off 2>/tmp/refusal || fail "the swap went off"
  grep "$cgroup has" /tmp/refusal || fail "swap off says $(cat /tmp/refusal)"
  swapoff /var/tmp/own
  echo 96M >"$cgroup/memory.max"
  perform check
  ends_with 0
}

# Bug 2283. Its pages went there while Spillway's swap was off.
pages_in_the_hosts_own_swap_stay() {
  say "pages in the host's own swap"
  spillway swap off
  dd if=/dev/zero of=/var/tmp/own bs=1M count=64 && chmod 600 /var/tmp/own && mkswap /var/tmp/own
  swapon /var/tmp/own
  cgroup=$top/stranger
  start_puppet in_cgroup stranger 96
  perform "grow 48"
  page_out_and_limit "$cgroup" 24
  spillway run --memory 64M -- true
  spillway swap off || fail "it has refused"
  ends_with 0
}

# Bug 2284.
attach_needs_to_write_no_file() {
  say "a socket in a folder that is read-only"
  mkdir /tmp/socket
  mount -o bind /var/tmp/host /tmp/socket
  mount -o remount,bind,ro /tmp/socket
  cgroup=$top/sidecar
  start_puppet in_cgroup sidecar 96
  start_attach --agent /tmp/socket/agent.sock
  perform "grow 8"
  await 'echo 8M >"$cgroup/memory.reclaim"; [ "$(cat "$cgroup/memory.swap.current")" -gt $MIB ]'
  kill "$attach"
  await "grep -q 'let go\|letting go' /tmp/log"
  grep "letting go" /tmp/log || fail "attach says $(cat /tmp/log)"
  ends_with 0
}

end_as_known() {
  echo "script ended with status 3"
  reboot -n -f
}

# What is left of bug 367. None of the container's processes sees the tmpfs.
attach_leaves_no_hidden_file_in_swap() {
  mkdir /tmp/hidden
  mount -t tmpfs tmpfs /tmp/hidden
  cgroup=$top/hiding
  start_puppet in_cgroup hiding 96 sh -c 'head -c 131072 /dev/urandom >/tmp/hidden/file && exec "$0"'
  exec 7</tmp/hidden/file
  umount -l /tmp/hidden
  start_attach
  await 'echo 16M >"$cgroup/memory.reclaim"; [ "$(grep -c -x -E "(shmem|swapcached) 0" "$cgroup/memory.stat")" = 2 ]'
  kill "$attach"
  wait "$attach"
  signal_server STOP
  (md5sum <&7 && touch /tmp/read) &
  sleep 20
  [ -e /tmp/read ] || end_as_known
  signal_server CONT
}

# What is left of bug 2129.
a_standby_takes_over_without_io_uring() {
  start_checker job hold anonymous 24 spillway run --memory 16M --
  echo 2 >/proc/sys/kernel/io_uring_disabled
  signal_server KILL
  touch /tmp/job/stop
  await "[ -s /tmp/job/status ] || grep -q 'cannot serve the swap.*io_uring' /var/tmp/host/agent.log"
  [ -s /tmp/job/status ] || end_as_known
  finish_checker job 0
}

# restart_with_socket NAME
restart_with_socket() {
  agent=$(cat /var/tmp/host/agent.pid)
  kill -USR2 "$agent"
  await "! [ -e /proc/$agent/exe ]"
  sed -i "s/^socket = .*/socket = \"$1\"/" /var/tmp/host/agent.toml
  export SPILLWAY_AGENT="/var/tmp/host/$1"
  start_agent
}

# Bug 2151.
the_swap_follows_the_agents_socket() {
  say "another socket"
  restart_with_socket second.sock
  start_run --memory 64M
  restart_with_socket third.sock
  spillway status | grep "old socket until" || fail "the status says nothing of it"
  spillway run --memory 64M -- true 2>&1 | grep "made for the socket.*second.sock" || fail "it was not refused"
  perform check
  ends_with 0
}

# Bug 2129.
the_server_stays_while_no_other_could_serve() {
  say "without io_uring"
  echo 2 >/proc/sys/kernel/io_uring_disabled
  signal_server HUP
  await "grep -q 'stays as it is\|handing the swap over' /var/tmp/host/agent.log"
  grep "stays as it is" /var/tmp/host/agent.log || fail "it has left"
  spillway doctor | grep "FAIL.*io_uring" || fail "the doctor says nothing of it"
  echo 0 >/proc/sys/kernel/io_uring_disabled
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
