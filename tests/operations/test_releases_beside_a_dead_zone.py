"""Release messages for sound donors, while hundreds of other peers do not answer."""

import socket
import time

import pytest

from harness import MIB

SILENT_HOSTS = 800


@pytest.mark.idle
def test_crashed_volumes_are_freed_within_30_seconds(cleanup, start_cluster, start_device):
    home, *donors = start_cluster(hosts=3, slab="1M").hosts
    first, *others = [start_device(home, MIB) for _ in range(5)]
    for device in first, *others:
        device.fill()
    zone = [cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(SILENT_HOSTS)]
    more = "".join('{{ address = "{}:{}" }}, '.format(*each.getsockname()) for each in zone)
    home.config.write_text(home.config.read_text().replace("peers = [", "peers = [" + more))
    home.kill()
    first.kill()
    home.restart()
    assert home.status()["peers"] > SILENT_HOSTS
    time.sleep(10)
    for device in others:
        device.status()
        device.kill()
    deadline = time.monotonic() + 30
    while (held := sum(host.status()["volumes"] for host in donors)) and time.monotonic() < deadline:
        time.sleep(0.2)
    assert sum(host.lent_bytes() for host in donors) == 0
    assert not held
