# shellcheck shell=dash disable=SC2016,SC2154
# The kernel's queues in front of the swap areas. test_queues.py runs these after server_faults.sh.

# of_areas FILE: that file in sysfs of each area's device.
of_areas() {
  awk '/^\/dev/ {print $1}' /proc/swaps | while read -r node; do cat "/sys/block/${node##*/}/$1"; done
}

all_merge() { [ "$(of_areas queue/nomerges | sort -u)" = 0 ]; }
none_merges() { [ "$(of_areas queue/nomerges | sort -u)" = 2 ]; }
page_cluster_is() { [ "$(cat /proc/sys/vm/page-cluster)" = "$1" ]; }
merged_reads() { of_areas stat | awk '{sum += $2} END {print sum}'; }

# With one area, two donors and no local disk, so that nothing can be repaired.
merging_stops_with_the_last_spare() {
  usual=$(cat /proc/sys/vm/page-cluster)
  start_checker job churn memfd 24 paged
  await all_merge
  await '[ "$(merged_reads)" -gt 0 ]'
  finish_checker job 0
  start_checker holder hold memfd 24 paged
  await "grep -q '^Writeback: *0' /proc/meminfo"
  page_cluster_is "$usual" || fail "vm.page-cluster has changed for no reason"

  say "one copy is left"
  kill -STOP "$(agent_of host1)"
  await "none_merges && page_cluster_is 0"
  [ ! -e "$SWAP/unreadable" ] || fail "the other copy should be readable"

  say "the next server finds it so"
  await_successor none
  kill -9 "$server"
  await_successor "$server"
  await "none_merges && page_cluster_is 0"

  say "the spare is back"
  kill -CONT "$(agent_of host1)"
  await "all_merge && page_cluster_is $usual"
  finish_checker holder 0
}

# writes_under_way_are_bounded WRITERS MIB: the server is stopped, and each writer is alone in a
# cgroup in which a part of its memory must leave. It pages that out in neighbouring slots.
writes_under_way_are_bounded() {
  paged true
  await_successor none
  await all_merge
  tags=$(of_areas queue/nr_requests | sort -n | tail -n 1)
  room_kib=$(of_areas queue/max_sectors_kb | awk -v tags="$tags" '{sum += $1 * tags} END {print sum}')
  [ "$room_kib" -le $((64 * 1024)) ] || fail "the queues have room for $room_kib KiB"
  spillway doctor | grep "queues hold 64.0 MiB at most" || fail "doctor does not say so"

  for writer in $(seq "$1"); do
    mkdir "/sys/fs/cgroup/$MEMORY/writer$writer"
    start_checker "writer$writer" hold anonymous "$2" sh -c 'echo 0 >$0/cgroup.procs && exec "$@"' \
      "/sys/fs/cgroup/$MEMORY/writer$writer"
  done
  kill -STOP "$server"
  for writer in $(seq "$1"); do
    echo "$RECLAIM_ALL" >"/sys/fs/cgroup/$MEMORY/writer$writer/$RECLAIM" &
  done
  await '[ "$(writeback_kib)" -gt 2048 ]'
  await 'kib=$(writeback_kib); sleep 2; [ "$(writeback_kib)" = "$kib" ]'
  say "$kib KiB are being written, in queues of $room_kib KiB"
  # A quarter is kept for reads. Each thread that waits has marked one more request's pages.
  [ "$kib" -le $((48 * 1024 + $1 * 128)) ] || fail "that is too much"
  kill -CONT "$server"
  for writer in $(seq "$1"); do
    finish_checker "writer$writer" 0
  done
}

doctor_checks_the_queues() {
  paged true
  echo 128 >/sys/block/ublkb0/queue/max_sectors_kb
  spillway doctor | grep "queues can hold 71.4 MiB" || fail "doctor has missed a larger queue"
  ! spillway doctor | grep CONFIG_BLK_WBT || fail "this kernel has it"
  mount -t tmpfs tmpfs /sys/block
  mkdir -p /sys/block/vda/mq /sys/block/vda/queue
  spillway doctor | grep CONFIG_BLK_WBT || fail "doctor has missed a disk without throttling"
}

writeback_kib() { awk '$1 == "Writeback:" {print $2}' /proc/meminfo; }

if [ -d /sys/fs/cgroup/memory ]; then
  MEMORY=memory RECLAIM=memory.force_empty RECLAIM_ALL=1
else
  MEMORY=. RECLAIM=memory.reclaim RECLAIM_ALL=1G
fi
