# shellcheck shell=dash disable=SC2016,SC2154
# `swap off` does all or nothing. test_failed_swap_off.py runs these after jobs.sh.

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
swap_stays_off_beside_a_found_container() {
  mkdir "$top/jobs"
  echo +memory >"$top/jobs/cgroup.subtree_control"
  start_lone_host "attach_under = \"$top/jobs\""
  start_puppet in_cgroup jobs/first 32
  await "is_listed first"
  perform "grow 24"
  spillway swap off
  sleep 3
  [ -z "$(areas)" ] || fail "the swap is on again"
  spillway run --memory 16M -- true
  await 'is_listed first && [ -n "$(areas)" ]'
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

# Bug 366.
only_a_modelled_host_may_use_a_loop_device() {
  start_lone_host 'swap_transport = "loop"' &
  await "spillway status >/dev/null"
  spillway run --memory 16M -- true 2>&1 | grep "killed together" || fail "it was not refused"
  kill $!
  [ -z "$(areas)" ] || fail "an area is on"
}
