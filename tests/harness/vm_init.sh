#!/bin/busybox sh
# shellcheck shell=dash
# The first process of the guest that vm.py boots.
/bin/busybox --install -s /bin
export PATH=/bin SPILLWAY_AGENT=/var/tmp/cluster/host0/agent.sock SPILLWAY_DEBUG_OPEN_USERFAULTFD=1

mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t tmpfs tmpfs /dev/shm
mkdir /dev/pts
mount -t devpts devpts /dev/pts
ip link set lo up
echo +memory >/sys/fs/cgroup/cgroup.subtree_control # As systemd does.

# When the kernel patches its own code, qemu's other threads now and then miss it, and the guest dies
# with "Oops: int3". It does so as it boots, and whenever the first memory cgroup or counter of faults
# comes or the last goes. So it boots on one processor, and gets the rest once it has both for good.
mkdir /sys/fs/cgroup/lasting
count_faults
find /modules -type f | sort | xargs -r -n 1 insmod
for processor in /sys/devices/system/cpu/cpu[1-9]; do
  echo 1 >"$processor/online"
done

# They are those of whoever made the disk, and `cluster up` trusts only root's.
chown 0:0 / /var /var/tmp
chmod 755 / /var /var/tmp

uname -r
spillway cluster up --dir /var/tmp/cluster --hosts 4 --racks 4 --lend 256M --slab 4M >/dev/null &&
  sh /script
echo "script ended with status $?"
reboot -f
