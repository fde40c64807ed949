#!/bin/busybox sh
# shellcheck shell=dash
# The first process of the guest that vm.py boots.
/bin/busybox --install -s /bin
export PATH=/bin SPILLWAY_AGENT=/var/tmp/cluster/host0/agent.sock

mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t tmpfs tmpfs /dev/shm
ip link set lo up
echo +memory >/sys/fs/cgroup/cgroup.subtree_control # As systemd does.

uname -r
spillway cluster up --dir /var/tmp/cluster --hosts 4 --racks 4 --lend 256M --slab 4M >/dev/null &&
  sh /script
echo "script ended with status $?"
reboot -f
