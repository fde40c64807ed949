"""What the policy may join into a huge page, tried on real memory by programs/join_rules.cc, with plain swap."""

import pytest

from harness.vm import run_in_vm

pytestmark = pytest.mark.guest

SCRIPT = """
set -e
echo madvise >/sys/kernel/mm/transparent_hugepage/enabled
fallocate -l 64M /swap
device=$(/bin/losetup --find --show /swap)
mkswap $device >/dev/null
swapon $device
mkdir /sys/fs/cgroup/own /sys/fs/cgroup/other
failures=0
checks=$(join_rules)
for check in $checks; do
  echo $check
  sh -c 'echo $$ >/sys/fs/cgroup/own/cgroup.procs && exec timeout 60 join_rules $0' $check || failures=$((failures + 1))
done
exit $failures
"""


@pytest.mark.parametrize("kernel", ["6.1", "6.12", "7.x"])
def test_only_unshared_pages_are_joined_and_only_on_a_sound_host(kernel):
    assert run_in_vm(SCRIPT, kernel=kernel, modules=["loop"], cluster=None,
                     processors=1, memory="512M") == 0
