# shellcheck shell=dash disable=SC2016,SC2154
# Six processes each read 90 MiB in one call, under a limit of 16, with room in swap. In the control the pages are small.
start_lone_host
! is_control || echo never >/sys/kernel/mm/transparent_hugepage/enabled
start_job job spillway run --memory 16M --total 600M -- sh -c '
  for _ in 1 2 3 4 5 6; do dd if=/dev/zero of=/dev/null bs=90M count=1 & done; wait; touch filled
  until [ -e stop ]; do sleep 1; done'
within 150 "[ -e /tmp/job/filled ]" || fail "it has not read them"
peak=$(cat "$top"/spillway-*/memory.peak)
say "its peak is $((peak / MIB)) MiB"
finish_checker job 0
[ "$peak" -le $((40 * MIB)) ] || bug_shows "it has passed its limit"
