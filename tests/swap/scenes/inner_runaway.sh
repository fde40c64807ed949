# shellcheck shell=dash disable=SC2016,SC2154
# An inner cgroup has limits of its own, and its job outgrows them. Only that job may die.
start_lone_host
mkdir -p "$top/outer/main" "$top/outer/worker"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 64M >"$top/outer/memory.max"
echo "$worker_limit" | tee "$top/outer/worker/memory.max" >"$top/outer/worker/memory.swap.max"
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
start_job job in_cgroup outer/main 200 page_checker hold anonymous 8 .
await "has_filled_or_ended job"
sleep 2
sh -c 'echo $$ >"$0/cgroup.procs" && exec dd if=/dev/zero of=/dev/null bs=100M count=1' "$top/outer/worker" && fail "the worker lives"
grep -q '^oom [1-9]' "$top/outer/worker/memory.events.local" || fail "the worker has not been stopped at its own limits"
finish_checker job 0
