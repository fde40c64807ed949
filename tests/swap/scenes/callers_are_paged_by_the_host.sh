# shellcheck shell=dash disable=SC2016,SC2154
# As callers_are_paged.sh, but no cgroup above the bystander has a limit: the host runs short.
start_lone_host
start_checker bystander hold anonymous 24 in_cgroup session unlimited
start_job job in_cgroup session unlimited spillway run --memory 16M -- sh -c 'touch filled; exec sleep 1000'
await "[ -e /tmp/job/filled ]"
bystander=/proc/$(pidof page_checker)
available=$(awk '/MemAvailable/ { print int($2 / 1024) }' /proc/meminfo)
in_cgroup other unlimited dd if=/dev/zero of=/dev/null bs=$((available + 150))M count=1 || true
grep -q '^VmSwap:.* 0 kB' "$bystander/status" || bug_shows "a process that never opted in has $(grep VmSwap "$bystander/status")"
finish_checker bystander 0
