# shellcheck shell=bash
# Follows under_systemd.sh.

# The paged cgroup is where a user's manager, or a container's, would have its job.service.
swap_off_spares_a_system_unit_of_the_same_name() {
  start_host
  systemd-run --quiet --unit job sleep infinity
  systemd-run --quiet --unit manager --property Delegate=yes sleep infinity
  local manager=/sys/fs/cgroup/system.slice/manager.service
  mkdir $manager/{init.scope,job.service}
  systemctl show --value --property MainPID manager >$manager/init.scope/cgroup.procs
  echo +memory >$manager/cgroup.subtree_control
  echo 32M >$manager/job.service/memory.max
  start sh -c "echo 0 >$manager/job.service/cgroup.procs && exec puppet"
  systemd-run --quiet spillway attach --cgroup $manager/job.service --total 100M
  eventually status_says '.containers != []'
  tell grow 48
  spillway swap off
  local limit
  limit=$(systemctl show --value --property MemoryMax job)
  [ "$limit" = infinity ] || fail "the system's own job.service has been given a limit of $limit"
  tell check
}
