# shellcheck shell=dash disable=SC2016,SC2154
# An inner cgroup may hold 48 MiB, and may not swap. A script in it appends to a tmpfs file, and tries again a second after its
# writer is killed. The kernel lets the file grow no further, and kills nobody outside. In the control nothing is paged.
start_lone_host
worker="$top/outer/worker"
mkdir -p "$worker" "$top/outer/main" /tmp/files
mount -t tmpfs files /tmp/files
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
echo 0 >"$worker/memory.swap.max"
echo 48M >"$worker/memory.max"
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 64M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job job in_cgroup outer/main unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended job"
start_job script in_cgroup outer/worker unlimited \
  sh -c 'for try in $(seq 60); do dd if=/dev/zero bs=4M >>/tmp/files/log; sleep 1; done'
within 240 '[ -s /tmp/script/status ]' || fail "the script never ends"
say "the file has $(du -m /tmp/files/log)"
end_job job
finish_checker job 0
