# shellcheck shell=dash
# Scenes for test_shortage.py, in which the whole guest runs short of memory.

KINDS=fork # More would leave the guest no time for anything else.

echo -1000 >/proc/self/oom_score_adj # Somebody must be left to tell what happened.

# killable OOM_SCORE_ADJ COMMAND...
killable() (
  echo "$1" >/proc/self/oom_score_adj
  shift
  "$@"
)

available_mib() { awk '/^MemAvailable/ {print int($2 / 1024)}' /proc/meminfo; }
socket_mib() { awk '/^TCP:/ {print int($NF / 256)}' /proc/net/sockstat; }

report_kills() {
  dmesg | grep -o 'Killed process [^,]*' || true
  grep 'out of memory' /var/tmp/host/agent.log || true
  say "$(grep -E '^pswp' /proc/vmstat | xargs), $(socket_mib) MiB in sockets"
}

# flood SOCKETS: each takes in up to 2 MiB.
flood() {
  killable 0 in_closed_cgroup flood unlimited unread_sockets 10.0.2.2 "${FLOOD_PORT:?}" "$1" &
}

meet_other_guest() { nc 10.0.2.2 "${MEETING_PORT:?}" -e head -n 1; }

start_bystander() {
  start_checker bystander hold anonymous 10 killable "${bystanders_adjustment:-0}" \
    spillway run --memory 8M --
}

# overcommit [COMMAND...]: containers that fit their limits, but not the host. The command runs
# once the host has begun to swap. Each container must end with the right bytes, or be killed.
# A small one that has pages out must be spared.
overcommit() {
  [ -d /tmp/bystander ] || start_bystander
  local size=$(($(available_mib) / 3)) before
  [ $size -ge 16 ] || size=16 # Or the bystander would rightly be killed first.
  say "$(available_mib) MiB is available"
  before=$(grep pswpout /proc/vmstat)
  for job in 1 2 3 4; do
    rm -rf /tmp/job$job
    mkdir /tmp/job$job
    (
      set +e
      killable 0 spillway run --memory 1G -- page_checker hold anonymous $size /tmp/job$job
      echo $? >/tmp/job$job/status
    ) &
  done
  await "! grep -q '^$before\$' /proc/vmstat"
  say "the host has begun to swap"
  "$@"
  for job in 1 2 3 4; do
    await "[ -e /tmp/job$job/filled ] || [ -s /tmp/job$job/status ]"
  done
  say "all have filled their memory, or been killed"
  for job in 1 2 3 4; do
    touch /tmp/job$job/stop
    await "[ -s /tmp/job$job/status ]"
    grep -qxE '0|137' /tmp/job$job/status || fail "a job ended with $(cat /tmp/job$job/status)"
  done
  report_kills
  finish_checker bystander 0
}

flood_until_killed() {
  flood 200
  ! wait $! || fail "the flood has ended by itself"
}

# With the usual limit, sockets can take only a tenth of the host. Without one they take all, and
# the kernel's own OOM killer, which does not count them, spares only those whom it is told to.
a_flood_takes_all_memory() {
  echo 1000000 1000000 1000000 >/proc/sys/net/ipv4/tcp_mem
  bystanders_adjustment=-1000
  overcommit flood_until_killed
  report_kills | grep -q unread_sockets || fail "nobody has killed the flood's owner"
}

start_paging() {
  for kind in $KINDS; do
    start_checker "$kind" churn "$kind" 9 killable 0 spillway run --memory 8M --total 64M --
  done
}

# eat_all_memory: a program that may not swap, and which alone deserves to be killed.
eat_all_memory() {
  start_checker eater hold anonymous 1000 killable 0 in_closed_cgroup eater unlimited
  finish_checker eater 137
  say "the eater has been killed"
  await_progress
}

finish_paging() {
  await_progress
  finish_churning
  report_kills
}

# Sockets that are over the host's limit get hardly any memory.
pages_while_sockets_are_at_their_limit() {
  local limit
  limit=$(awk '{print int($3 / 256)}' /proc/sys/net/ipv4/tcp_mem)
  flood $((limit * 8))
  await "[ \$(socket_mib) -ge $limit ]"
  say "sockets have $(socket_mib) MiB"
  start_checker job hold anonymous 48 spillway run --memory 16M --
  finish_checker job 0
  report_kills
}

# The host has less available than the watchdog calls short, and all of that is page cache.
silent_donors_kill_nobody() {
  start_checker ballast hold anonymous $(($(available_mib) - 24)) killable 0 in_closed_cgroup ballast unlimited
  ip link set eth0 down
  dd if=/dev/zero of=/var/tmp/cached bs=1M count=64 2>/dev/null &
  sleep 12
  say "$(available_mib) MiB is available"
  ip link set eth0 up
  finish_checker ballast 0
  ! grep 'out of memory' /var/tmp/host/agent.log || fail "the watchdog has killed"
}

# A host that is short need not lend. So each holds the other's pages before either runs short, and neither
# stops its jobs before the other has begun to swap too.
lends_while_both_are_short() {
  meet_other_guest
  start_bystander
  await "spillway status --json | grep -q '^  .lent_bytes.: [1-9]'"
  meet_other_guest
  overcommit meet_other_guest
  meet_other_guest
}

# Whoever holds such a lock may be waiting for swap, so no page must wait for the lock.
pages_while_folders_are_locked() {
  local holders=
  start_paging
  for folder in /run /run/spillway-swap /var/tmp/host; do
    hold_folder $folder &
    holders="$holders $!"
  done
  sleep 7 # Each area has been swept by then.
  await_progress
  echo "$holders" | xargs kill || fail "a lock was not held"
  finish_paging
}
