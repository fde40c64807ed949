# shellcheck shell=dash disable=SC2016,SC2154
# A service's memory.min stays while it leaves room to page in, and is back once the container has been let go of.
start_lone_host
guarantee="$top/outer/service/memory.min"
mkdir -p "$top/outer/service"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
echo 96M >"$guarantee"
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
start_job small in_cgroup outer/service unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended small"
is_guaranteed() { [ "$(cat "$guarantee")" = $((96 * MIB)) ]; }
! within 2 "! is_guaranteed" || fail "it has lost its guarantee for nothing"
start_job large in_cgroup outer/service unlimited page_checker hold anonymous 40 .
await "has_filled_or_ended large"
spillway swap off
is_guaranteed || fail "its guarantee is $(cat "$guarantee")"
finish_checker small 0
finish_checker large 0
