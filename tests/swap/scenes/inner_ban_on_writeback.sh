# shellcheck shell=dash disable=SC2016,SC2154
# The host has zswap on, and a cgroup in a container may write nothing from there to a device, as with
# MemoryZSwapWriteback=no. It must be paged, or refused. In the control it may write.
echo Y >/sys/module/zswap/parameters/enabled
start_lone_host
in_cgroup outer 256 true
mkdir "$top/outer/in"
echo +memory >"$top/outer/cgroup.subtree_control"
is_control || echo 0 >"$top/outer/in/memory.zswap.writeback"
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output || [ -s /tmp/attach/status ]"
start_job job in_cgroup outer/in unlimited page_checker hold anonymous 48 .
is_stuck() { spillway status | grep -q 'waiting for swap' && grep -qx 'pswpout 0' /proc/vmstat; }
await "has_filled_or_ended job || is_stuck"
if ! within 30 "has_filled_or_ended job"; then
  ! within 10 is_stuck || bug_shows "it waits, and no page has been written"
fi
finish_checker job 0
