"""Swap's own state revives with nothing to vouch for it, and its folders on local disk go with it."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest

SCENE = """
    start_checker holder hold anonymous 24 paged
    await_successor none
    ! rm -rf $CLUSTER/host0/disk/volumes 2>/dev/null || fail "its folders on local disk can be deleted"
    rm $SWAP/area*/volume/witness
    kill -9 $server
    await_successor $server
    finish_checker holder 0
    spillway swap off
    rmdir $CLUSTER/host0/disk/volumes || fail "it has left folders on local disk"
    conclude
"""


def test_a_server_takes_over_without_witnesses():
    assert run_checks("server_faults.sh", SCENE, "6.12", ["ublk"], cluster=["--set", 'engine = "swap"']) == 0
