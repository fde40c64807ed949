# shellcheck shell=dash disable=SC2016,SC2154
# Scenes for test_held_limits.py. They follow adviser.sh and waiting.sh.
guard() { cat /var/tmp/cluster/host0/agent.sock.guard; }
is_paused() { grep -q -x 1 "$cgroup/cgroup.freeze"; }

# Bug 828.
reader_of_an_ended_jobs_file_lives() {
  spillway run --memory 16M -- sh -c 'yes | head -c 100663296 >/dev/shm/left'
  status=0
  spillway run --memory 24M --total 30M -- md5sum /dev/shm/left || status=$?
  [ $status != 137 ] || fail "the reader was killed"
  [ $status = 0 ] || fail "the status is $status"
  rm /dev/shm/left
  await '! ls -d "$top"/spillway-[0-9]* >/dev/null'
}

# Bug 836. As `runc update` writes them. The pause stands for an adviser that loses the race.
limit_can_be_lowered_by_a_runtime() {
  start_run --memory 32M --total 128M
  perform "grow 56"
  signal_agent STOP
  echo 0 >"$cgroup/memory.swap.max"
  echo 16M >"$cgroup/memory.max"
  signal_agent CONT
  grep -q -x "oom_kill 0" /proc/vmstat || fail "the kernel has killed it"
  ends_with 0
}

# start_crowd OPTIONS...: 24 processes that want 480 MiB.
start_crowd() {
  echo always >/sys/kernel/mm/transparent_hugepage/enabled
  spillway run --memory 128M "$@" -- \
    sh -c 'for n in $(seq 24); do mkdir /tmp/$n; page_checker hold anonymous 20 /tmp/$n & done; wait' &
  job=$!
  await "[ -d /tmp/1 ]"
  cgroup=$(echo "$top"/spillway-"$job"-*)
}

# stays_under FILE MIB: for a minute. It ends the guest, in which a job may be waiting.
stays_under() {
  for _ in $(seq 60); do
    [ "$(cat "$cgroup/$1")" -le $(($2 * MIB)) ] || fail "its $1 is $(cat "$cgroup/$1")"
    sleep 1
  done
  echo "script ended with status 0"
  reboot -n -f
}

# Bug 838.
waiting_container_keeps_to_its_limit() {
  start_crowd
  stays_under memory.current 184 # A huge page for each process, and 8 MiB.
}

# Bug 848.
container_keeps_to_its_two_limits() {
  start_crowd --borrow-limit 32M --disk-limit 16M
  stays_under memory.swap.current 96
}

guard_comes_back_and_outlives_the_agent() {
  start_run --memory 32M --total 128M
  perform "grow 28"
  first=$(guard)
  kill -KILL "$first"
  await '[ "$(guard)" != $first ]'
  perform "grow 28"
  signal_agent KILL
  kill -STOP "$(guard)"
  echo 0 >"$cgroup/memory.swap.max"
  echo 16M >"$cgroup/memory.max"
  perform check
  ends_with 0
  await '[ ! -e "/proc/$(guard)/exe" ]'
}

# It is frozen for want of swap, and then paused by its owner too.
owners_pause_outlasts_the_wait() {
  hog_swap
  start_run --memory 16M --total 96M
  send "grow 40"
  await is_paused
  echo 1 >"$cgroup/cgroup.freeze"
  rm /dev/shm/hog
  await 'is_listed spilling'
  sleep 1
  is_paused || fail "the owner's pause has been undone"
  echo 0 >"$cgroup/cgroup.freeze"
  perform check
  ends_with 0
}

# Bug 442, on version 1. Its own limit is written first, which must change nothing.
total_can_be_lowered_to_the_resident_size() {
  cgroup=$top/sized
  mkdir "$cgroup"
  echo 64M >"$cgroup/$limit_file"
  start_puppet sh -c "$enter" "$cgroup"
  spillway attach --cgroup "$cgroup" --memory 16M 3>&- &
  await "has_limit 16"
  for _ in $(seq 20); do
    echo 64M >"$cgroup/$limit_file"
    await "has_limit 16"
  done
  perform "grow 32" check
  echo 16M >"$cgroup/$limit_file"
  await "grep -q 'its total is 16.0 MiB' /var/tmp/cluster/host0/agent.log"
  ends_with 137
}

# Bug 838, as in a reload of systemd. The pause stands for an adviser that loses the race.
limit_can_be_written_while_it_waits() {
  hog_swap
  start_run --memory 16M --total 96M
  send "grow 40"
  await 'is_paused && is_listed "waiting for swap"'
  signal_agent STOP
  echo 12M >"$cgroup/memory.max"
  signal_agent CONT
  grep -q -x "oom_kill 0" /proc/vmstat || fail "the kernel has killed it"
  await 'grep -q -x 0 "/proc/$(pidof puppet)/oom_score_adj"'
  rm /dev/shm/hog
  perform check
  ends_with 0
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
