# shellcheck shell=dash disable=SC2016,SC2154
# An inner slice may hold 96 MiB. Its two services may hold 48 each, and may not swap, so the slice's limit is never
# met. One has a server of 44 MiB. In the other a small process writes a tmpfs file without end. The kernel kills the
# writer alone. In the control nothing is paged.
start_lone_host
slice="$top/outer/slice"
mkdir -p "$slice/first" "$slice/second" /tmp/files
mount -t tmpfs files /tmp/files
for parent in outer outer/slice; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 600M >"$top/outer/memory.max"
echo 96M >"$slice/memory.max"
for service in first second; do
  echo 0 >"$slice/$service/memory.swap.max"
  echo 48M >"$slice/$service/memory.max"
done
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 80M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job server in_cgroup outer/slice/first unlimited page_checker hold anonymous 44 .
await "has_filled_or_ended server"
! in_cgroup outer/slice/second unlimited dd if=/dev/zero of=/tmp/files/log bs=1M count=400 || fail "the writer lives"
say "the file has $(du -m /tmp/files/log)"
end_job server
finish_checker server 0
