# shellcheck shell=dash disable=SC2016,SC2154
# Bugs that are still open. test_open_bugs.py runs one of these after adviser.sh and waiting.sh.

# Any other failure has the status 1.
bug_shows() {
  echo "the bug shows: $*"
  echo "script ended with status 3"
  reboot -n -f
}

renewal_holds_the_limit() {
  start_run --memory 16M
  perform "grow 32"
  signal_agent STOP
  spillway swap renew
  [ "$(cat "$cgroup/memory.current")" -le $((20 * MIB)) ] || bug_shows "it has $(cat "$cgroup/memory.current") resident"
  signal_agent CONT
  ends_with 0
}

limit_can_be_raised_far_past_the_total() {
  start_run --memory 16M --total 32M
  echo 256M >"$cgroup/$limit_file" || bug_shows "the kernel refuses the limit"
  ends_with 0
}

frozen_job_can_be_killed_without_an_agent() {
  start_run --memory 16M --borrow-limit 8M --disk-limit 4M
  send "grow 32"
  await stop_agent_if_job_is_frozen
  kill -KILL "$(cat "$cgroup/cgroup.procs")"
  sleep 3
  ! grep -q . "$cgroup/cgroup.procs" || bug_shows "it lives"
  signal_agent CONT
  ends_with 137
}

limit_can_be_lowered_in_full_swap_without_an_agent() {
  hog_swap
  start_run --memory 64M --total 128M
  perform "grow 56"
  signal_agent STOP
  echo 16M >"$cgroup/memory.max" || say "it is refused, which is fine"
  signal_agent CONT
  grep -q -x "oom_kill 0" /proc/vmstat || bug_shows "the kernel has killed it"
  ends_with 0
}

reader_of_a_removed_cgroups_file_lives() {
  spillway run --memory 16M -- sh -c 'yes | head -c 100663296 >/dev/shm/left'
  rmdir "$top"/spillway-[0-9]*
  status=0
  spillway run --memory 24M --total 30M -- md5sum /dev/shm/left || status=$?
  [ $status != 137 ] || bug_shows "the reader was killed"
  [ $status = 0 ] || fail "the status is $status"
}

owners_ban_stays_without_an_agent() {
  mkdir "$top/vault"
  start_lone_host
  await 'grep -q -x 0 "$top/vault/memory.swap.max"'
  kill -KILL "$(cat /var/tmp/host/agent.pid)"
  echo 0 >"$top/vault/memory.swap.max"
  spillway swap off
  grep -q -x 0 "$top/vault/memory.swap.max" || bug_shows "the ban has been lifted"
}
