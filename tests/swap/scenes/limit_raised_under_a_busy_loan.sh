# shellcheck shell=dash disable=SC2016,SC2154
# A busy job of two processes uses a loan beyond its limit of 32 MiB. Its owner raises the limit to 40. In the control the loan has been called first.
start_lone_host "$LOANS"
start_job job spillway run --memory 32M -- sh -c 'until [ -e more ]; do sleep 1; done; exec page_checker churn fork 40 .'
await "spillway status | grep -q '128.0 MiB  fits'"
touch /tmp/job/more
await "[ -s /tmp/job/progress ]"
! is_control || await "spillway reclaim 1G"
start_job raise sh -c 'echo 40M >"$0"' "$top"/spillway-*/"$limit_file"
within 60 "[ -s /tmp/raise/status ]" || {
  : >/tmp/job/progress
  await "[ -s /tmp/job/progress ]"
  bug_shows "the write has not returned, though the job runs"
}
finish_checker raise 0
finish_checker job 0
