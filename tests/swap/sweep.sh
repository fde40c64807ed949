# shellcheck shell=dash
# What test_sweep.py runs in a guest, after guest.sh.

AREAS=4
COPIES=2
SLAB=$((256 * 1024))
# No more slack than docs/sweep.md states.
SLOT_CACHES=$((512 * 1024))
HOLES_PERCENT=35
SLABS_OF_SLACK=3

idle_seconds() { awk '{print int($2)}' /proc/uptime; }
has_logged() { grep -qE "$1" /var/tmp/cluster/host*/*.log; }

# contained NAME COMMAND...
contained() {
  # shellcheck disable=SC2016
  spillway run --memory 16M -- sh -c 'echo $$ >"/tmp/$0/pid" && exec "$@"' "$@"
}

signal_donors() { cat /var/tmp/cluster/host[123]/*.pid | xargs kill "-$1"; }

kill_victim() {
  local pid
  pid=$(cat /tmp/victim/pid)
  xargs kill -9 "$pid" <"/proc/$pid/task/$pid/children"
}

kill_victims_run() { kill -9 "$(awk '/PPid/ {print $2}' "/proc/$(cat /tmp/victim/pid)/status")"; }

# figures HOST NAME: each figure of that name in the host's status.
figures() {
  SPILLWAY_AGENT=$1/agent.sock spillway status --json | sed -n "s/.*\"$2\": \([0-9]*\).*/\1/p"
}

only_the_survivors_pages_are_left() {
  local needed stored most_stored lent=0 most_lent
  # A page that is in memory keeps its slot for as long as it is in the swap cache.
  needed=$(awk '/VmSwap/ {out = $2} /RssAnon/ {here = $2} /SwapCached/ {cached = $2}
                END {print (out + (here < cached ? here : cached)) * 1024}' \
    "/proc/$(cat /tmp/survivor/pid)/status" /proc/meminfo)
  stored=$(figures /var/tmp/cluster/host0 stored_bytes | tail -n 1) # The totals come last.
  for host in /var/tmp/cluster/host*; do
    lent=$((lent + $(figures "$host" lent_bytes | head -n 1)))
  done
  most_stored=$((needed + SLOT_CACHES))
  most_lent=$((COPIES * (most_stored * (100 + HOLES_PERCENT) / 100 + AREAS * SLABS_OF_SLACK * SLAB)))
  say "the survivor needs $needed bytes; $stored of $most_stored are stored, and $lent of $most_lent lent"
  if [ $lent -lt "$needed" ]; then
    has_logged 'is silent|leaves requests unanswered|has run out: parking' || fail "the survivor's pages are not on donors"
    fall_behind "donors were late, and the survivor's pages are on disks"
    [ $((lent + $(figures /var/tmp/cluster/host0 disk_bytes | tail -n 1))) -ge "$needed" ] || return 1
  fi
  # Nothing is listed as stored while a new server starts.
  [ "$stored" -gt 0 ] && [ "$stored" -le $most_stored ] && [ $lent -le $most_lent ]
}

# A page of 2 MiB gets a cluster of slots to itself, which the kernel discards with no need of a sweep.
forbid_pages_as_large_as_a_cluster() {
  local huge=/sys/kernel/mm/transparent_hugepage
  [ ! -d $huge/hugepages-2048kB ] || huge=$huge/hugepages-2048kB
  echo never >$huge/enabled
}

# kill_one_of_two KIND COMMAND: the command is run just before the victim is killed.
kill_one_of_two() {
  local killed seconds idle
  start_checker survivor hold anonymous 48 contained survivor &
  local starter=$!
  start_checker victim hold "$1" 48 contained victim
  wait $starter
  $2
  kill_victim
  killed=$(date +%s) idle=$(idle_seconds)
  until only_the_survivors_pages_are_left; do
    [ $(($(date +%s) - killed)) -lt 900 ] || fail "donors still hold the victim's pages"
    sleep 1
  done
  seconds=$(($(date +%s) - killed))
  say "$seconds s have passed since the kill"
  if [ $seconds -ge 30 ]; then
    [ $(($(idle_seconds) - idle)) -lt $((seconds / 3)) ] || fail "the processor had time to be quicker"
    fall_behind "donors held the victim's pages for too long"
  fi
  finish_checker victim 137
  finish_checker survivor 0
}

# The next server has seen none of the writes, and is told the address of no symbol.
replace_server() {
  sysctl kernel.kptr_restrict=2
  kill -9 "$(cat /run/spillway-swap/serving)"
}

# A renewal moves all of the survivor's pages, which is too slow under emulation to be timed. On one
# processor the survivor shares its clusters of slots with the victim.
kill_one_of_two_without_a_sweep() {
  mount -t tmpfs tmpfs /sys/kernel/btf
  start_checker victim churn anonymous 24 contained victim taskset 1
  start_checker survivor hold anonymous 19 contained survivor taskset 1
  kill_victim
  finish_checker victim 137
  await "[ \$(dmesg | grep -c 'Adding .* swap') -ge $((2 * AREAS)) ] || ! sleep 1"
  await "only_the_survivors_pages_are_left || ! sleep 1"
  finish_checker survivor 0
  expect_no_kernel_warning
}

kill_one_of_two_during_a_long_pause() {
  mount -t tmpfs tmpfs /sys/kernel/btf
  forbid_pages_as_large_as_a_cluster
  start_checker survivor hold anonymous 32 contained survivor taskset 1 &
  local starter=$!
  start_checker victim hold anonymous 32 contained victim taskset 1
  wait $starter
  await "grep -q '^Writeback: *0' /proc/meminfo"
  signal_donors STOP
  await "has_logged 'is silent'"
  kill_victim
  sleep 75
  signal_donors CONT
  finish_checker victim 137
  await "has_logged 'renewing the swap areas'"
  await "has_logged 'were renewed' || ! sleep 1"
  await "only_the_survivors_pages_are_left || ! sleep 1"
  finish_checker survivor 0
}

bytes_of_slots() {
  awk 'NR > 1 {sum += $4 * 1024} END {print sum}' /proc/swaps
}

# As a runtime does: nobody reclaims the cgroup before it is removed.
remove_cgroup_while_writes_wait() {
  local cgroup killed
  start_checker victim churn anonymous 24 contained victim
  cgroup=$(find /sys/fs/cgroup -name 'memory.stat' -path '*/spillway-*')
  signal_donors STOP
  sleep 1
  kill -STOP "$(cat /var/tmp/cluster/host0/agent.pid)"
  kill_victims_run
  kill -9 "$(cat /tmp/victim/pid)" || true
  killed=$(date +%s)
  sleep 0.5
  signal_donors CONT
  await "rmdir ${cgroup%/*}"
  kill -CONT "$(cat /var/tmp/cluster/host0/agent.pid)"
  until [ "$(bytes_of_slots)" -le $SLOT_CACHES ]; do
    say "$(bytes_of_slots) bytes of slots are in use"
    [ $(($(date +%s) - killed)) -lt 30 ] || fail "the swap cache keeps the victim's pages"
    sleep 1
  done
}

expect_no_dead_swap_cache() {
  local used
  used=$(bytes_of_slots)
  say "$used bytes of slots are in use"
  [ "$used" -le $((SLOT_CACHES + 256 * 1024)) ] || fail "the swap cache keeps $used bytes of the victim's pages"
}

kill_while_writes_wait() {
  start_checker victim churn anonymous 24 contained victim
  signal_donors STOP
  sleep 1
  kill_victim
  sleep 0.5
  signal_donors CONT
  finish_checker victim 137
  sleep 6
  expect_no_dead_swap_cache
}

# Bug 1800. `run` finds the memory still there, and starts to write it out. Advice that waits has that effect.
kill_while_its_memory_is_held() {
  local pid server
  start_checker victim churn memfd 20 contained victim
  pid=$(cat /tmp/victim/pid) server=$(cat /run/spillway-swap/serving)
  await "[ -s /tmp/victim/progress ]"
  exec 3<"$(find "/proc/$pid/fd" -type l -exec stat -c %N {} + | awk -F "'" '/memfd/ {print $2}')"
  kill -STOP "$pid"
  await "grep -q '^Writeback: *0' /proc/meminfo"
  kill -STOP "$server"
  kill_victim
  sleep 1
  exec 3<&-
  kill -CONT "$server"
  finish_checker victim 137
  await "! ls -d $top/spillway-[0-9]* >/dev/null"
  expect_no_dead_swap_cache
}

# Bug 1800. The slots must be free when the cgroup has gone, since only a renewal could free them later.
kill_its_run_while_writes_wait() {
  start_checker victim churn anonymous 24 contained victim
  signal_donors STOP
  sleep 1
  kill_victims_run
  sleep 0.5
  signal_donors CONT
  await "! ls -d $top/spillway-[0-9]* >/dev/null"
  expect_no_dead_swap_cache
}

page_hard_while_others_die() {
  start_checker first churn anonymous 24 contained first
  start_checker second churn memfd 24 contained second
  for kind in tmpfs fork; do
    start_checker victim churn $kind 20 contained victim
    sleep 5
    kill_victim
    finish_checker victim 137
  done
  finish_checker first 0
  finish_checker second 0
}

# expect_swept PAGES: so many were freed by the last server's sweeps, not by the kernel's discards.
expect_swept() {
  local swept
  spillway doctor | grep '^ok *sweep' || fail "doctor does not say that it can sweep"
  spillway swap off
  swept=$(awk '/sweeps have freed/ {sum += $(NF - 1)} END {print sum + 0}' /var/tmp/cluster/host0/*.log)
  say "sweeps have freed $swept pages"
  if [ "$swept" -lt "$1" ]; then
    { [ "$swept" -gt 0 ] && has_logged 'renewing the swap areas'; } || fail "that is too few"
    fall_behind "a renewal came before the sweeps"
  fi
  ! grep 'seem to call free' /var/tmp/cluster/host0/*.log || fail "sweeping has stopped"
  expect_no_kernel_warning
}
