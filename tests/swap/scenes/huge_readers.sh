# shellcheck shell=dash disable=SC2016,SC2154
# Six processes read into huge pages, well within their total, and lock nothing. In the control the pages are small.
swap_size=64M
start_lone_host
! is_control || echo never >/sys/kernel/mm/transparent_hugepage/enabled
for round in 1 2 3 4 5 6; do
  start_job job spillway run --memory 16M --total 600M -- \
    sh -c 'for _ in 1 2 3 4 5 6; do dd if=/dev/zero of=/dev/null bs=90M count=1000 & done; wait'
  if within 8 "[ -s /tmp/job/status ]"; then
    grep "killing the container: memory that is locked" /tmp/job/output || fail "it has ended: $(cat /tmp/job/output)"
    bug_shows "it was killed in round $round"
  fi
  say "its peak is $(cat "$top"/spillway-*/memory.peak)"
  await "! killall -KILL dd; [ -s /tmp/job/status ]"
done
