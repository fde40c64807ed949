# shellcheck shell=dash disable=SC2016,SC2154
# A job may page out 12 MiB, and wants 68 MiB more than its limit. Its loan is then called. In the control it may page out all.
limits="--borrow-limit 8M --disk-limit 8M"
! is_control || limits=""
start_lone_host "$LOANS"
# shellcheck disable=SC2086
start_job job spillway run --memory 32M $limits -- sh -c 'until [ -e more ]; do sleep 1; done; exec page_checker hold anonymous 100 .'
await "spillway status | grep -q 'MiB  fits'"
touch /tmp/job/more
await "has_filled_or_ended job || spillway status | grep -q 'waiting for swap'"
[ ! -s /tmp/job/status ] || fail "it ended with $(cat /tmp/job/status)"
spillway reclaim 1G || say "the loan is late, as it may be on slow processors"
within 30 'spillway status --json | grep -q "\"local_lent_bytes\": 0"' || {
  spillway status | grep 'waiting for swap' || fail "the loan is not back, though the job has room in swap"
  ! spillway status --json | grep -E '"local_lent_bytes": [0-9]{8}' || fail "10 MB or more of the loan cannot come back"
  bug_shows "the end of the loan cannot come back"
}
