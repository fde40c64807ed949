"""Bug 1266. An agent that starts after the death of server, standby and agent takes up the swap that they have left."""

import pytest

from .guests import run_checks

pytestmark = pytest.mark.guest

SCENE = r"""
    for name in first second third; do
      start_checker $name hold anonymous 24 paged
    done
    log=$CLUSTER/host0/agent.log
    pause_donors
    for _ in 1 2 3 4 5 6; do
      await_successor none
      starts=$(grep -c 'listens on' $log)
      restart_agent host0 spillway kill_server_and_standby
      await "[ \$(grep -c 'listens on' $log) -gt $starts ]"
      await_successor "$server"
      ! grep 'clearing the swap' $log || break
    done
    if grep -q 'clearing the swap' $log; then
      await '! grep -q ^/dev /proc/swaps || grep -q "is lost" $log'
    fi
    for host in $DONORS; do
      kill -CONT "$(agent_of "$host")"
    done
    for name in first second third; do
      touch /tmp/$name/stop
      await "[ -s /tmp/$name/status ]"
    done
    say "they ended with" $(cat /tmp/*/status)
    ! grep 'clearing the swap' $log || fail "the agent has cleared its own swap"
    ! grep -v -x 0 /tmp/*/status || fail "a program has failed"
"""


@pytest.mark.timeout(660)
def test_no_page_is_given_up_while_the_donors_are_silent():
    status = run_checks("server_faults.sh", SCENE, "7.x", ["ublk"], seconds=600,
                        cluster=["--hosts", "4", "--racks", "4", "--set", 'engine = "swap"'])
    assert status == 0
