# shellcheck shell=dash disable=SC2016,SC2154
# A job has locked 40 MiB under a limit of 32 and a loan, which is then called. In the control it is not.
start_lone_host "$LOANS"
start_job job spillway run --memory 32M --total 128M -- sh -c '
  { until [ -e more ]; do sleep 1; done; echo grow 40; echo pin; until [ -e stop ]; do sleep 1; done; echo check; } | puppet'
await "spillway status | grep -q '96.0 MiB  fits'"
touch /tmp/job/more
await '[ "$(grep -c ok /tmp/job/output)" = 2 ]'
is_control || spillway reclaim 1G || say "the loan is late, as it may be"
sleep 3
end_job job
! grep -q "killing the container" /tmp/job/output || bug_shows "it was killed for its loan"
finish_checker job 0
