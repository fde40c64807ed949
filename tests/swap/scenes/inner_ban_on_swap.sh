# shellcheck shell=dash disable=SC2016,SC2154
# A paged container has an inner one with memory.swap.max = 0, as `--memory-swap`, MemorySwapMax=0 or a kubelet gives.
# The job fits the limits of both. In the control the inner one may swap.
start_lone_host
mkdir -p "$top/outer/inner"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
is_control || echo 0 >"$top/outer/inner/memory.swap.max"
start_job job in_cgroup outer/inner 200 page_checker hold anonymous 96 .
if ! within 40 "has_filled_or_ended job" && [ "$(cat "$top/outer/memory.swap.current")" = 0 ]; then
  spillway status | tail -n 2
  bug_shows "the job hangs, and no page has left in 40 s"
fi
await "has_filled_or_ended job"
finish_checker job 0
