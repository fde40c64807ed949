"""A call that the pager completes tells its true count, however slow the donors are."""

import time

import pytest

from harness import MIB
from harness.container import Container
from harness.program import wait_until
from harness.puppet import PROGRAMS

LIMIT_MIB = 32


@pytest.mark.parametrize("when", ["while_it_waits", "and_the_helper_steps_aside"])
def test_sendmmsg_tells_what_it_sent_though_its_header_is_slow_to_come_back(start_cluster, tmp_path, when):
    cluster = start_cluster(hosts=3)
    turn = tmp_path / "turn"
    turn.touch()
    command = ["env", f"TURN={turn}", PROGRAMS / "scenes", f"header_of_sendmmsg_goes_cold_{when}",
               LIMIT_MIB]
    with Container(cluster[0], LIMIT_MIB * MIB, command) as container:
        wait_until(lambda: not turn.exists(), "the header is cold", 120)
        for host in cluster.hosts:
            host.pause()
        try:
            turn.touch()
            time.sleep(1)
        finally:
            for host in cluster.hosts:
                host.resume()
        outcome = container.finish()
    assert outcome.status == 0, outcome.log
