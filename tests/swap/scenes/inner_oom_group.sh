# shellcheck shell=dash disable=SC2016,SC2154
# An inner slice may hold 48 MiB and may not swap. A service in it is to be killed as a whole, as with systemd's
# OOMPolicy=kill, and one of its two processes runs away. In the control nothing is paged.
start_lone_host
slice="$top/outer/slice"
mkdir -p "$slice/service"
for parent in outer outer/slice; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 400M >"$top/outer/memory.max"
echo 48M >"$slice/memory.max"
echo 0 >"$slice/memory.swap.max"
echo 1 >"$slice/service/memory.oom.group"
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 64M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job helper in_cgroup outer/slice/service unlimited page_checker hold anonymous 1 .
await "has_filled_or_ended helper"
start_job runaway in_cgroup outer/slice/service unlimited page_checker hold anonymous 100 .
await '[ -s /tmp/runaway/status ]'
finish_checker runaway 137
within 20 '[ -s /tmp/helper/status ]' || bug_shows "half of the service lives on"
finish_checker helper 137
