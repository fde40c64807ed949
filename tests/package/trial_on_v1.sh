# shellcheck shell=bash
# Follows under_systemd.sh.

all_swappiness() { cat /proc/sys/vm/swappiness /sys/fs/cgroup/memory/system.slice/{,dbus.service/}memory.swappiness; }

a_trial_pages_no_bystander() {
  local before
  before=$(all_swappiness)
  spillway cluster up --dir /var/tmp/trial --hosts 3 --racks 3 --lend 300M --slab 4M --delay-us 0
  start spillway run --agent /var/tmp/trial/host0/agent.sock --memory 32M -- puppet
  tell grow 48
  [[ $(echo grow 64 | systemd-run --quiet --pipe --property MemoryMax=32M puppet) != ok ]] ||
    fail "a service that is not opted in was paged"
  tell check
  spillway cluster down --dir /var/tmp/trial
  [ "$(all_swappiness)" = "$before" ] || fail "the swappiness is now $(all_swappiness)"
}
