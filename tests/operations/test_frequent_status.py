"""Asking for the status changes nothing."""

import time

import pytest

from harness import MIB


@pytest.mark.idle
def test_asking_for_the_status_hides_no_paused_donor(start_cluster, start_device):
    cluster = start_cluster(hosts=4, slab="4M")
    device = start_device(cluster[0], 4 * MIB, "3")
    device.fill()
    for donor in cluster[1:]:
        donor.pause()
    deadline = time.monotonic() + 15  # After 20 s a call is ended for another reason.
    while device.log.read_text().count("is silent") < 3:
        assert time.monotonic() < deadline
        time.sleep(0.05)
        cluster[0].status()
