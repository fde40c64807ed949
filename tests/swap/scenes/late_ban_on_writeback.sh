# shellcheck shell=dash disable=SC2016,SC2154
# A container's owner bans zswap's writeback while it is paged. The ban must be there once swap is off. In the
# control the ban comes first.
ban() { echo 0 >"$top/outer/memory.zswap.writeback"; }
is_banned() { grep -qx 0 "$top/outer/memory.zswap.writeback"; }
start_lone_host
in_cgroup outer 256 true
! is_control || ban
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
start_job job in_cgroup outer unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended job"
is_control || ban
within 5 "! is_banned" || true
spillway swap off
is_banned || bug_shows "the ban is gone"
finish_checker job 0
