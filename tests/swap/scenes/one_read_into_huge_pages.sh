# shellcheck shell=dash disable=SC2016,SC2154
# A job reads 300 MiB in one call, under a limit of 16, with room in swap. In the control the pages are small.
# It races with the agent's reclaim, so it has five rounds.
start_lone_host
! is_control || echo never >/sys/kernel/mm/transparent_hugepage/enabled
for _ in 1 2 3 4 5; do
  start_job job spillway run --memory 16M --total 600M -- sh -c '
    dd if=/dev/zero of=/dev/null bs=300M count=1 && touch filled
    until [ -e stop ]; do sleep 1; done'
  within 150 "[ -e /tmp/job/filled ]" || fail "it has not read them"
  peak=$(cat "$top"/spillway-*/memory.peak)
  say "its peak is $((peak / MIB)) MiB"
  finish_checker job 0
  [ "$peak" -le $((24 * MIB)) ] || bug_shows "it has passed its limit"
done
