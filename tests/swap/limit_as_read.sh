# shellcheck shell=dash disable=SC2016,SC2154
# Bug 1400: what a container under `attach_under` reads as its limit. It follows adviser.sh.

# Runtimes size their heaps from this file when they start.
reads_its_limit() { [ "$(sh -c "$enter" "$cgroup" cat "$cgroup/memory.max")" = $(($1 * MIB)) ]; }

start_service() {
  enter='echo $$ >"$0/cgroup.procs" && exec "$@"'
  cgroup=$top/jobs/service
  mkdir -p "$cgroup"
  echo +memory >"$top/jobs/cgroup.subtree_control"
  echo 64M >"$cgroup/memory.max"
  spillway cluster up --dir /var/tmp/cluster --hosts 1 --racks 1 --lend 0 --set "attach_under = \"$top/jobs\""
  start_puppet sh -c "$enter" "$cgroup"
  await "is_listed service"
  reads_its_limit 64 || fail "it reads $(cat "$cgroup/memory.max")"
}

# As systemd does it: the guard refuses a process of that name if the container could die of the write.
owner_writes_both_limits() {
  printf '#!/bin/sh -e\necho $1M >%s/memory.max\necho 0 >%s/memory.swap.max\n' "$cgroup" "$cgroup" >/tmp/systemd
  chmod +x /tmp/systemd
  /tmp/systemd "$1" || fail "the owner's write was refused"
  await '[ "$(cat "$cgroup/memory.swap.max")" != 0 ]'
}

reads_its_limit_whenever_it_has_room() {
  start_service
  owner_writes_both_limits 128
  await "is_held_to 128"
  start_checker large hold anonymous 66 sh -c "$enter" "$cgroup"
  reads_its_limit 128 || fail "after a change it reads $(cat "$cgroup/memory.max")"

  say "the owner lowers the limit under what is used"
  owner_writes_both_limits 64
  await "is_held_to 64"
  ! has_limit 64 || fail "the kernel could kill it while no page can leave"
  kill -KILL "$(pidof page_checker)" || fail "the large program has been killed"
  await "reads_its_limit 64"

  say "it nears its limit"
  perform "grow 52"
  await "! has_limit 64"
  perform "grow 14" check
  grep -q -x "oom_kill 0" /proc/vmstat || fail "the kernel has killed"
  ends_with 0
}
