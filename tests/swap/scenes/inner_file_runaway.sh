# shellcheck shell=dash disable=SC2016,SC2154
# An inner cgroup may hold 48 MiB, and has a small server. A larger process in it writes a tmpfs file without end.
# The kernel kills the writer alone, and the service can go on. In the control nothing is paged.
start_lone_host
worker="$top/outer/worker"
mkdir -p "$worker" /tmp/files
mount -t tmpfs files /tmp/files
echo +memory >"$top/outer/cgroup.subtree_control"
echo 600M >"$top/outer/memory.max"
echo 0 >"$worker/memory.swap.max"
echo 48M >"$worker/memory.max"
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 64M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job server in_cgroup outer/worker unlimited page_checker hold anonymous 1 .
await "has_filled_or_ended server"
! in_cgroup outer/worker unlimited dd if=/dev/zero of=/tmp/files/log bs=8M count=60 || fail "the writer lives"
say "the file has $(du -m /tmp/files/log)"
within 10 '[ -s /tmp/server/status ]' || true
end_job server
in_cgroup outer/worker unlimited sleep 3 || say "the service cannot start again either"
finish_checker server 0
