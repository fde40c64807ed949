# shellcheck shell=dash disable=SC2016,SC2154
# A bystander shares its cgroup with a caller of `run`, and somebody there reads a large file.
# In the control, `run` is called from another cgroup.
start_lone_host
start_checker bystander hold anonymous 24 in_cgroup session 64
caller=session
! is_control || caller=other
start_job job in_cgroup $caller unlimited spillway run --memory 16M -- sh -c 'touch filled; exec sleep 1000'
await "[ -e /tmp/job/filled ]"
bystander=/proc/$(pidof page_checker)
truncate -s 100M /tmp/large
in_cgroup "$(cut -d : -f 3 "$bystander/cgroup")" unlimited sh -c 'for _ in 1 2 3 4 5 6; do dd if=/tmp/large of=/dev/null bs=1M status=none; done'
spillway status
grep -q '^VmSwap:.* 0 kB' "$bystander/status" || bug_shows "a process that never opted in has $(grep VmSwap "$bystander/status")"
finish_checker bystander 0
