# shellcheck shell=dash disable=SC2016,SC2154
# The host keeps its services on one processor, and its jobs on the other. A job allocates more than its limit in one
# call. In the control the agent may run anywhere.
start_lone_host
echo +cpuset >"$top/cgroup.subtree_control"
is_control || echo 0 >"$top/agent/cpuset.cpus"
start_job job spillway run --memory 256M -- taskset -c 1 sh -ec '
  for _ in 1 2 3; do
    truncate -s 400M /dev/shm/heap
    fallocate -l 400M /dev/shm/heap
    rm /dev/shm/heap
  done'
within 200 '[ -s /tmp/job/status ]' || fail "it never ended"
end_job job
! grep -q "Cannot allocate memory" /tmp/job/output || bug_shows "the call has failed"
finish_checker job 0
