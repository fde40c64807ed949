# shellcheck shell=dash disable=SC2016,SC2154
# A job may page out 12 MiB, and wants 48 more than its limit. It must soon be said to wait.
start_lone_host
for _ in 1 2 3 4 5 6; do
  start_job job spillway run --memory 16M --total 96M --borrow-limit 8M --disk-limit 8M -- page_checker hold anonymous 64 .
  await 'grep -q "^high [1-9]" "$top"/spillway-*/memory.swap.events'
  if ! within 10 "spillway status | grep -q 'waiting for swap'"; then
    spillway status | grep spilling || fail "it neither waits nor spills"
    bug_shows "it is throttled, and is not said to wait"
  fi
  await '! killall -KILL page_checker; [ -s /tmp/job/status ]'
done
