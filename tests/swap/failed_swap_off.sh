# shellcheck shell=dash disable=SC2016,SC2154
# `swap off` does all or nothing. test_failed_swap_off.py runs these after adviser.sh.

signal_hosts() { cat /var/tmp/cluster/host[1-9]/agent.pid | xargs kill "-$1"; }
areas() { awk 'NR > 1 { print $1 }' /proc/swaps; }

is_paged_as_before() {
  await '! is_in_swapoff && [ "$(areas | wc -l)" = 4 ] && [ -e /run/spillway-swap/on ] && is_held_to 16'
  spillway status --json | grep -q "\"limit_bytes\": $((16 * MIB))" || fail "it is not listed with its limit"
}

# Bugs 831 and 372.
containers_stay_paged() {
  start_run --memory 16M
  perform "grow 24"
  say "it fails, since the donors are silent"
  signal_hosts STOP
  ! spillway swap off || fail "the swap went off"
  signal_hosts CONT
  is_paged_as_before
  say "it is killed"
  await "[ ! -e /run/spillway-swap/unreachable ]"
  signal_hosts STOP
  spillway swap off &
  await_swapoff
  kill -KILL $!
  signal_hosts CONT
  is_paged_as_before
  say "somebody else turns an area off"
  await 'swapoff "$(areas | head -n 1)"'
  is_paged_as_before
  spillway swap off
  perform check "grow 8"
  ends_with 0
}

# Bug 831, as after `systemctl stop`.
limits_come_back_without_an_agent() {
  start_run --memory 16M
  perform "grow 24"
  await "is_held_to 16"
  kill -KILL "$(cat /var/tmp/cluster/host0/agent.pid)"
  before=$(cat "$cgroup/$limit_file" "$cgroup"/memory.high "$cgroup"/memory.swap.max 2>&1 || true)
  signal_hosts STOP
  ! spillway swap off || fail "the swap went off"
  signal_hosts CONT
  after=$(cat "$cgroup/$limit_file" "$cgroup"/memory.high "$cgroup"/memory.swap.max 2>&1 || true)
  [ "$after" = "$before" ] || fail "its settings were $before, and are $after"
  spillway swap off
  perform check
  ends_with 0
}

# Bug 832. The host is left with less than the job has in swap.
a_short_host_refuses() {
  start_lone_host
  start_run --memory 16M
  perform "grow 64"
  mkdir /tmp/ballast
  mount -t ramfs ramfs /tmp/ballast
  while left=$(awk '/MemAvailable/ {print int($2 / 1024)}' /proc/meminfo) && [ "$left" -gt 48 ]; do
    dd if=/dev/zero bs=1M count=$((left - 40)) >>/tmp/ballast/file
  done
  ! spillway swap off 2>/tmp/refusal || fail "the swap went off"
  grep "is available; make room on the host" /tmp/refusal || fail "it says $(cat /tmp/refusal)"
  umount /tmp/ballast
  is_paged_as_before
  ends_with 0
}

# Bug 833.
a_found_container_stays_released() {
  mkdir "$top/jobs"
  [ "$limit_file" != memory.max ] || echo +memory >"$top/jobs/cgroup.subtree_control"
  start_lone_host "attach_under = \"$top/jobs\""
  cgroup=$top/jobs/first
  start_puppet in_cgroup jobs/first 16
  await "is_listed first"
  perform "grow 24"
  spillway swap off
  sleep 3
  [ -z "$(areas)" ] || fail "the swap is on again"
  has_limit 128 || fail "its limit is $(cat "$cgroup/$limit_file")"
  (exec 3>&- && in_cgroup jobs/later 16 sleep 1000) &
  await "is_listed later && is_listed first && is_held_to 16"
  perform check
  ends_with 0
  stop_host
}

stop_the_service() {
  kill "$(cat /var/tmp/host/agent.pid)"
  await "! kill -0 $(cat /var/tmp/host/agent.pid)"
  spillway swap off
}

# Bugs 975 and 979.
a_job_outlives_a_stop_and_a_start() {
  start_lone_host
  start_run --memory 16M
  stop_the_service
  perform "grow 20"
  start_agent
  await "is_listed puppet && is_held_to 16"
  perform check
  stop_the_service
  start_agent
  kill -KILL "$job"
  await "[ ! -d $cgroup ]"
  ends_with 137
  stop_host
}

# Bugs 963 and 964, with a stand-in for systemd.
a_unit_gets_its_own_limits_back() {
  local unit=$top/job.service
  mkdir -p /run/systemd/system "$unit"
  printf 'MemoryHigh=%s\nMemoryMax=%s\n' $((15 * MIB)) $((16 * MIB)) >/tmp/unit
  printf '#!/bin/sh\n[ "$3" != --property=FragmentPath ] || echo /tmp/unit\n[ "$1" = show ] || echo "$*" >/tmp/told\n' >/bin/systemctl
  chmod +x /bin/systemctl
  echo 15M >"$unit/memory.high"
  start_lone_host
  in_cgroup job.service 16 sleep 1000 &
  await "grep -q . $unit/cgroup.procs"
  spillway attach --total 32M --cgroup "$unit" &
  await "is_listed job.service"
  stop_the_service
  grep "MemoryHigh=infinity MemoryMax=$((32 * MIB))" /tmp/told || fail "systemd was told $(cat /tmp/told)"
  start_agent
  await "grep 'MemoryHigh=$((15 * MIB)) MemoryMax=$((16 * MIB))' /tmp/told"
  say "bug 987: a later run has outgrown its own limit"
  stop_the_service
  echo 1 >"$unit/cgroup.kill"
  await "rmdir $unit"
  start_checker later hold anonymous 20 in_cgroup job.service 32
  spillway swap recover
  grep infinity /tmp/told || fail "its limit was lowered, which would kill it"
  finish_checker later 0
  spillway swap recover
  grep "MemoryMax=$((16 * MIB))" /tmp/told || fail "it has not got its own limit back"
}

# Bug 366.
only_a_modelled_host_may_use_a_loop_device() {
  start_lone_host 'swap_transport = "loop"' &
  await "spillway status >/dev/null"
  spillway run --memory 16M -- true 2>&1 | grep "killed together" || fail "it was not refused"
  kill $!
  [ -z "$(areas)" ] || fail "an area is on"
}

# Bug 986, on version 2, after waiting.sh. Ends with 3 if the pod's limit is the reason for a refusal.
a_pod_without_a_total_gets_room() {
  start_pod pod
  mount -o remount,size=2G /dev/shm
  sh -c "$enter" "$cgroup" dd if=/dev/zero of=/dev/shm/zeros bs=64k count=18000
  spillway swap off 2>/tmp/refusal && return
  grep "$pod has .* in swap and a limit" /tmp/refusal || fail "it says $(cat /tmp/refusal)"
  exit 3
}
