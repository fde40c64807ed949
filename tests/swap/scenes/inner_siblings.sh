# shellcheck shell=dash disable=SC2016,SC2154
# An inner slice may hold 96 MiB, and neither of its two services may swap. Together they want more, so the kernel
# kills one of them, and nobody outside the slice. In the control nothing is paged.
start_lone_host
mkdir -p "$top/outer/main" "$top/outer/slice/first" "$top/outer/slice/second"
for parent in outer outer/slice; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 128M >"$top/outer/memory.max"
echo 96M >"$top/outer/slice/memory.max"
for service in first second; do echo 0 >"$top/outer/slice/$service/memory.swap.max"; done
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 64M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job job in_cgroup outer/main unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended job"
for service in first second; do
  start_job $service in_cgroup outer/slice/$service unlimited page_checker hold anonymous 72 .
  await "has_filled_or_ended $service"
done
await '[ -s /tmp/first/status ] || [ -s /tmp/second/status ]'
end_job job
finish_checker job 0
