# shellcheck shell=dash disable=SC2016,SC2154
# An inner cgroup may hold 48 MiB, and has a small server. While the agent is paused, a larger process in it writes a tmpfs
# file of 64. Only the writer may die for that, and a later runaway must still be stopped.
start_lone_host
worker="$top/outer/slice/worker"
mkdir -p "$worker" /tmp/files
mount -t tmpfs files /tmp/files
for parent in outer outer/slice; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 600M >"$top/outer/memory.max"
echo 0 >"$worker/memory.swap.max"
echo 48M | tee "$top/outer/slice/memory.max" >"$worker/memory.max"
start_job attach spillway attach --cgroup "$top/outer" --memory 64M
await "grep -q 'attached to' /tmp/attach/output && ! grep -qx 0 $worker/memory.swap.max"
start_job server in_cgroup outer/slice/worker unlimited page_checker hold anonymous 1 .
await "has_filled_or_ended server"
kill -STOP "$(cat /var/tmp/host/agent.pid)"
start_job writer in_cgroup outer/slice/worker unlimited \
  sh -c 'dd if=/dev/zero of=/tmp/files/log bs=1M count=64 && exec page_checker hold anonymous 8 .'
await "has_filled_or_ended writer"
kill -CONT "$(cat /var/tmp/host/agent.pid)"
await '[ -s /tmp/writer/status ]'
finish_checker writer 137
! within 5 '[ -s /tmp/server/status ]' || bug_shows "the adviser has killed the server"
start_job runaway in_cgroup outer/slice/worker unlimited page_checker hold anonymous 32 .
await '[ -s /tmp/runaway/status ]'
finish_checker runaway 137
finish_checker server 0
