# shellcheck shell=dash disable=SC2016,SC2154
# A service inside a container is guaranteed 96 MiB, as by systemd's MemoryMin=. It uses 48, under a total of 256 and a
# resident size of 32. In the control it has no guarantee.
start_lone_host
mkdir -p "$top/outer/service"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
is_control || echo 96M >"$top/outer/service/memory.min"
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
start_job job in_cgroup outer/service unlimited page_checker hold anonymous 48 .
await "has_filled_or_ended job"
finish_checker job 0
