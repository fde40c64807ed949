"""What the policy may join, fetch and send out, tried on real memory with plain swap. The checks are in programs/."""

import pytest

from harness.vm import run_in_vm

pytestmark = pytest.mark.guest

SCRIPT = """
set -e
echo madvise >/sys/kernel/mm/transparent_hugepage/enabled
echo 2 >/proc/sys/vm/nr_hugepages
fallocate -l 64M /swap
device=$(/bin/losetup --find --show /swap)
mkswap $device >/dev/null
swapon $device
cd /sys/fs/cgroup
echo +cpuset >cgroup.subtree_control
mkdir -p own other unused second-node system/slice/service
echo 1 >second-node/cpuset.mems
echo +memory >system/cgroup.subtree_control
echo +memory >system/slice/cgroup.subtree_control
failures=0
for program in join_rules advice_rules; do
  checks=$($program)
  for check in $checks; do
    sh -c 'echo $$ >own/cgroup.procs && exec timeout 60 "$@"' sh $program $check && continue
    echo "FAILED: $check"
    failures=$((failures + 1))
  done
done
exit $failures
"""


@pytest.mark.parametrize("kernel", ["6.1", "6.12", "7.x"])
def test_the_policy_keeps_to_what_is_the_containers_own(kernel):
    assert run_in_vm(SCRIPT, kernel=kernel, modules=["loop"], cluster=None,
                     processors=1, memory="768M", numa_nodes=["384M", "384M"]) == 0
