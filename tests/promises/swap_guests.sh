# shellcheck shell=dash disable=SC2016,SC2154
# Scenes for test_swap_guests.py. They follow guest.sh, real_host.sh and server_faults.sh of tests/swap.
MODES="heap churn holes shared"
REFUSED_STATUS=4 # See programs/pages.h.
WITHOUT_RSEQ=GLIBC_TUNABLES=glibc.pthread.rseq=0
AS_NOBODY="/bin/setpriv --reuid=65534 --regid=65534 --clear-groups"

start_program() {
  (
    set +e
    # The kernel sends SIGSEGV if its own write to a handler's stack or an rseq area fails (bug 1068).
    NO_FAULT_HANDLER=1 spillway run --memory 12M --report "/tmp/$1.report" -- \
      env $WITHOUT_RSEQ /bin/paged "$1" 24 2 1 20000 >"/tmp/$1.output"
    echo $? >"/tmp/$1.status"
  ) &
  await "grep -q checked /tmp/$1.output"
}

expect_a_visible_loss() {
  await "[ -s /tmp/$1.status ]"
  read -r status <"/tmp/$1.status"
  ! grep '"e":"wrong"' "/tmp/$1.output" || fail "$1 has read wrong bytes"
  case $status in
    "$SIGBUS_STATUS") ;;
    0) [ -e "/tmp/$1.survived" ] || fail "$1 has ended unasked" ;;
    "$REFUSED_STATUS") grep -q '"errno":14}' "/tmp/$1.output" || fail "$1 was refused, but not with EFAULT" ;;
    *) fail "$1 ended with $status" ;;
  esac
  grep -q "\"exit_status\": *$status\\b" "/tmp/$1.report" || fail "$1 ended with $status, not as reported"
}

lost_programs() {
  export SPILLWAY_AGENT="$CLUSTER/host0/agent.sock"
  for mode in $MODES; do
    start_program "$mode"
  done
  lose_all_pages
  await 'spillway status --json | grep -q "\"lost_bytes\": [1-9]\|\"pages_lost\": [1-9]"'
  await "grep -q -x $SIGBUS_STATUS /tmp/*.status"
  for _ in $(seq 20); do
    ! pidof paged >/dev/null || sleep 1
  done
  for pid in $(pidof paged); do # These have not come to touch a lost page, and now check them all.
    touch "/tmp/$(tr '\0' ' ' <"/proc/$pid/cmdline" | cut -d ' ' -f 2).survived"
    kill -TERM "$pid" || true
  done
  for mode in $MODES; do
    expect_a_visible_loss "$mode"
  done
  start_checker next hold anonymous 24 paged
  finish_checker next 0
  expect_no_kernel_warning
}

# lose_all_of_a_stopped_program [VARIABLE=VALUE]: sets $status.
lose_all_of_a_stopped_program() {
  start_checker stopped hold anonymous 4 paged env "$@"
  program=$(pidof page_checker)
  kill -STOP "$program"
  await 'echo 16M >"$top$(cut -d : -f 3 /proc/$program/cgroup)/memory.reclaim"
    grep -q "^Anonymous: *0 " /proc/$program/smaps_rollup && grep -q "^SwapCached: *0 " /proc/meminfo'
  lose_all_pages
  kill -CONT "$program"
  await "[ -s /tmp/stopped/status ]"
  read -r status </tmp/stopped/status
}

lost_thread() {
  export SPILLWAY_AGENT="$CLUSTER/host0/agent.sock"
  lose_all_of_a_stopped_program "$@"
  [ "$status" != 139 ] || exit 3
  [ "$status" = "$SIGBUS_STATUS" ] || fail "it ended with $status"
}

# Prints what it can open, of all that holds pages or keys.
write_the_search() {
  {
    echo /var/tmp/host/secret
    find /run/spillway-swap /var/tmp/host/disk -type f
    awk '/^\/dev/ {print $1}' /proc/swaps
    for pid in $(pidof spillway spillway-swap); do
      printf '%s\n' "/proc/$pid/mem" "/proc/$pid/environ" "/proc/$pid/fd"
    done
  } >/tmp/guarded
  echo 'while read -r path; do ! true 2>/dev/null <"$path" || echo "$path"; done </tmp/guarded' >/tmp/search
  sh /tmp/search | grep -q /volume/ || fail "even root finds no volume"
}

local_user() {
  chmod 1777 /tmp
  start_lone_host
  start_checker job hold anonymous 24 paged
  $AS_NOBODY spillway status >/dev/null || fail "another user cannot see the status"
  mkdir "$top/theirs"
  echo 16M >"$top/theirs/$limit_file"
  chown -R 65534 "$top/theirs"
  server=$(cat $SWAP/serving)
  for order in "swap off" "swap off --force" "swap renew" "lend 0" "reclaim 1G" "drain --timeout 1" reload \
    "run --memory 16M -- true" "attach --cgroup $top/theirs"; do
    # shellcheck disable=SC2086
    ! $AS_NOBODY spillway $order || fail "another user's \`$order\` was obeyed"
  done
  $AS_NOBODY spillway swap recover || true
  { [ "$(grep -c ^/dev /proc/swaps)" = 4 ] && [ "$(cat $SWAP/serving)" = "$server" ]; } || fail "the swap has changed"
  write_the_search
  for wrapper in env paged; do
    # shellcheck disable=SC2086
    found=$($wrapper $AS_NOBODY sh /tmp/search)
    [ -z "$found" ] || fail "another user can open $found"
  done
  finish_checker job 0
}

# make_cgroup NAME LIMIT [parent]
make_cgroup() {
  mkdir "$top/$1"
  [ "$2" = none ] || echo "$2" >"$top/$1/$limit_file"
  [ $# = 2 ] || [ "$limit_file" != memory.max ] || echo +memory >"$top/$1/cgroup.subtree_control"
}

# start_nested NAME CGROUP: it has a cgroup namespace, moves to `inner` if there is one, and waits for /tmp/go.
start_nested() {
  mkdir "/tmp/$1"
  (
    set +e
    in_cgroup "$2" unlimited /bin/unshare --cgroup sh -c 'echo $$ >"$0/pid"
      until [ -e /tmp/go ]; do usleep 200000; done
      exec page_checker hold anonymous 84 "$0"' "/tmp/$1"
    echo $? >"/tmp/$1/status"
  ) &
  await "[ -s /tmp/$1/pid ]"
  [ ! -d "$top/$2/inner" ] || cat "/tmp/$1/pid" >"$top/$2/inner/cgroup.procs"
}

nested_containers() {
  make_cgroup jobs none parent
  make_cgroup jobs/slice 512M parent
  for name in slice/one 'slice/team\x2da b' limited limitless; do
    make_cgroup "jobs/$name" 72M
    echo 144M >"$top/jobs/$name/memory.swap.max"
  done
  mkdir "$top/jobs/limited/inner" "$top/jobs/limitless/inner"
  chown 65534:65534 "$top/jobs/slice"
  start_nested one jobs/slice/one
  start_nested team 'jobs/slice/team\x2da b'
  start_nested limited jobs/limited
  start_nested limitless jobs/limitless
  for name in limited limitless; do
    await "echo +memory >$top/jobs/$name/cgroup.subtree_control"
  done
  echo 96M >"$top/jobs/limited/inner/$limit_file"
  start_lone_host
  await '[ "$(spillway status --json | grep -c "\"limit_bytes\": 75497472")" = 4 ]'
  touch /tmp/go
  for name in one team limited limitless; do
    finish_checker $name 0
  done
}

# All that Spillway may write.
list_settings() {
  for name in max limit_in_bytes high swap.max swap.high zswap.max oom.group swappiness memsw.limit_in_bytes oom_control; do
    head -n 1 "$top/jobs/memory.$name" "$top"/jobs/*/"memory.$name" 2>/dev/null || true
  done
}

attach_and_start() {
  spillway attach --total 160M --cgroup "$top/jobs/job" &
  echo $! >/tmp/attach
  await "spillway status --json | grep -q jobs/job"
  in_cgroup jobs/job unlimited "$@"
}

# swap_off_beside_a_job COMMAND...: the command runs just before.
swap_off_beside_a_job() {
  make_cgroup jobs none parent
  make_cgroup jobs/job 96M
  make_cgroup jobs/stranger 16M
  list_settings >/tmp/settings
  start_lone_host
  start_checker first hold anonymous 1 in_cgroup jobs/job unlimited
  echo 72M >"$top/jobs/job/$limit_file"
  start_checker job hold anonymous 80 attach_and_start
  "$@"
  ! spillway swap off || fail "the swap went off, though the job does not fit"
  echo 96M >"$top/jobs/job/$limit_file"
  spillway swap off
  finish_checker job 0
  finish_checker first 0
  await "! kill -0 $(cat /tmp/attach)"
  list_settings | diff /tmp/settings - || fail "the settings are not as they were"
}

stop_the_agent() {
  agent=$(cat /var/tmp/host/agent.pid)
  kill "$agent"
  await "! kill -0 $agent"
}
