# shellcheck shell=dash disable=SC2016,SC2154
# An inner slice bans swap, and a service in it has 8 MiB; or the other way round. The service runs away, and only it may die.
# In the control nothing is paged.
start_lone_host
mkdir -p "$top/outer/main" "$top/outer/slice/service"
for parent in outer outer/slice; do echo +memory >"$top/$parent/cgroup.subtree_control"; done
echo 64M >"$top/outer/memory.max"
echo 0 >"$top/outer/$banned/memory.swap.max"
echo 8M >"$top/outer/$limited/memory.max"
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 32M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job job in_cgroup outer/main unlimited page_checker hold anonymous 8 .
await "has_filled_or_ended job"
sleep 2
! in_cgroup outer/slice/service unlimited dd if=/dev/zero of=/dev/null bs=100M count=1 || fail "the runaway lives"
end_job job
finish_checker job 0
