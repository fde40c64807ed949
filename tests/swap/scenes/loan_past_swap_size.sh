# shellcheck shell=dash disable=SC2016,SC2154
# The host has 64 MiB of swap, and lends a job 90 MiB, which are then called. In the control it has 1 GiB.
is_control || swap_size=64M
start_lone_host "$LOANS"
start_job job spillway run --memory 32M --total 160M -- sh -c 'until [ -e more ]; do sleep 1; done; exec page_checker hold anonymous 122 .'
await "spillway status | grep -q 'MiB  fits'"
touch /tmp/job/more
await "has_filled_or_ended job || spillway status | grep -q 'waiting for swap'"
[ ! -s /tmp/job/status ] || fail "it ended with $(cat /tmp/job/status)"
spillway reclaim 1G || say "the loan is late, as it may be on slow processors"
within 30 'spillway status --json | grep -q "\"local_lent_bytes\": 0"' || {
  spillway status | grep 'waiting for swap' || fail "the loan is not back, though the job has room in swap"
  bug_shows "the loan cannot come back"
}
