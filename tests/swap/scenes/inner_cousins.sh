# shellcheck shell=dash disable=SC2016,SC2154
# An inner slice may hold 96 MiB, and two services, two levels beneath it, may not swap. Together they want more, so
# the kernel kills one of them, and nobody outside the slice. In the control nothing is paged.
start_lone_host
slice=outer/slice
mkdir -p "$top/outer/main" "$top/$slice/first/service" "$top/$slice/second/service"
for parent in outer $slice $slice/first $slice/second; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 128M >"$top/outer/memory.max"
echo 96M >"$top/$slice/memory.max"
for each in first second; do echo 0 >"$top/$slice/$each/service/memory.swap.max"; done
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 64M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job job in_cgroup outer/main unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended job"
for each in first second; do
  start_job $each in_cgroup $slice/$each/service unlimited page_checker hold anonymous 72 .
  await "has_filled_or_ended $each"
done
await '[ -s /tmp/first/status ] || [ -s /tmp/second/status ]'
end_job job
finish_checker job 0
