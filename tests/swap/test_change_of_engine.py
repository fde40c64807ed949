"""A host's agent changes from the pager to the swap engine while a container runs."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest

CHANGE = """
host=/var/tmp/cluster/host0
restart_with() {
  kill "$(cat $host/agent.pid)"
  await "! [ -e /proc/$(cat $host/agent.pid)/exe ]"
  sed -i -e '/^engine/d; /^attach_under/d' $host/agent.toml
  printf 'engine = "%s"\nattach_under = "%s"\n' "$1" $top/found >>$host/agent.toml
  spillway agent --config $host/agent.toml 2>>$host/agent.log 3>&- &
  await "is_listed ."
}
mkdir -p $top/found/old $top/found/new
echo +memory >$top/found/cgroup.subtree_control
echo 32M >$top/found/old/memory.max
start_puppet sh -c 'echo $$ >$0/cgroup.procs && exec "$@"' $top/found/old
restart_with userfaultfd
await "grep -q 'attached to .*/old' $host/agent.log"
perform "grow 40"

restart_with swap
echo 32M >$top/found/new/memory.max
sh -c 'echo $$ >$0/cgroup.procs && exec sleep 600' $top/found/new 3>&- &
await "grep -q 'opened swap to .*/new' $host/agent.log"
perform check write check
! grep 'opened swap to .*/old' $host/agent.log || fail "both engines have the old container"
"""


def test_a_container_keeps_its_pager_and_gets_no_swap():
    assert run_checks("adviser.sh", CHANGE, "7.x", ["ublk"], processors=2) == 0
