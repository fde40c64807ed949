# shellcheck shell=dash disable=SC2016,SC2154
# `swap off`, then SIGTERM to `attach`, and then the job ends. In the control, swap stays on.
start_lone_host
start_checker job hold anonymous 8 in_cgroup job 32
spillway attach --cgroup "$top/job" 2>/tmp/attach.log &
attach=$!
await "grep -q 'attached to' /tmp/attach.log"
is_control || spillway swap off
kill $attach
wait $attach
finish_checker job 0
has_limit() { [ "$(cat "$top/job/memory.max")" = "$1" ]; }
if ! within 10 "has_limit $((32 * MIB))"; then
  ! has_limit max || bug_shows "the cgroup has no limit any more"
  fail "its limit is $(cat "$top/job/memory.max")"
fi
