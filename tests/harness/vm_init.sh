#!/bin/busybox sh
# shellcheck shell=dash
# The first process of the guest that vm.py boots.
/bin/busybox --install -s /bin
export PATH=/bin SPILLWAY_AGENT=/var/tmp/cluster/host0/agent.sock SPILLWAY_DEBUG_OPEN_USERFAULTFD=1
# shellcheck source=/dev/null
. /settings

mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t devtmpfs devtmpfs /dev
mkdir /dev/shm
mount -t tmpfs tmpfs /dev/shm
mkdir /dev/pts
mount -t devpts devpts /dev/pts
ip link set lo up

if [ "${cgroup:?}" = 1 ]; then
  memory_cgroups=/sys/fs/cgroup/memory
  mount -t tmpfs tmpfs /sys/fs/cgroup
  for controller in memory freezer pids cpu cpuacct blkio; do
    mkdir /sys/fs/cgroup/$controller
    mount -t cgroup -o $controller cgroup /sys/fs/cgroup/$controller || reboot -f
  done
else
  memory_cgroups=/sys/fs/cgroup
  mount -t cgroup2 cgroup2 /sys/fs/cgroup
  echo +memory >/sys/fs/cgroup/cgroup.subtree_control # As systemd does.
fi

# When the kernel patches its own code, qemu's other threads now and then miss it, and the guest dies
# with "Oops: int3". It does so as it boots, and whenever the first memory cgroup or counter of faults
# comes or the last goes. So it boots on one processor, and gets the rest once it has both for good.
mkdir $memory_cgroups/lasting
[ "$cgroup" = 2 ] || echo -1 >$memory_cgroups/lasting/memory.kmem.tcp.limit_in_bytes # Likewise.
count_faults
nc 127.0.0.1 1 2>/dev/null # The first TCP connection is another such occasion, even if refused.
echo "${modules?}" | xargs -r -n 1 insmod
for processor in /sys/devices/system/cpu/cpu[1-9]*; do
  [ -d "$processor" ] && echo 1 >"$processor/online"
done

# Linux 7 ends each time slice of 0.7 ms with a timer, where older kernels wait for the next tick. Under
# emulation the switch takes most of such a slice, and all of it on a busy machine.
if mount -t debugfs debugfs /sys/kernel/debug; then
  echo NO_HRTICK >/sys/kernel/debug/sched/features
  umount /sys/kernel/debug
fi

# They are those of whoever made the disk, and `cluster up` trusts only root's.
chown 0:0 / /var /var/tmp
chmod 755 / /var /var/tmp

cat >/bin/last_warnings <<'END'
#!/bin/sh
cat /var/tmp/cluster/host0/*.log /var/tmp/host/*.log 2>/dev/null | grep -E ' (warning|error|critical): ' |
  sort | tail -n 5 | sed 's/^/log: /'
END
chmod +x /bin/last_warnings

uname -r
eval "${cluster_up:?}" >/dev/null && sh /script
status=$?
[ $status = 0 ] || last_warnings
echo "script ended with status $status"
reboot -f
