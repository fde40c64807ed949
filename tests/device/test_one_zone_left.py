"""Only the borrower's own zone has room, and it has no local disk."""

from harness import PAGE


def test_writes_go_on_when_the_only_other_zone_is_lost(start_cluster, start_device):
    cluster = start_cluster(hosts=4, slab="1M", disk_limit=0, zone="here")
    cluster[3].configure(zone="there")
    cluster[3].restart()
    device = start_device(cluster[0], PAGE)
    data = device.fill()
    cluster[3].kill()
    assert device.read() == data
    client = device.connect()
    write = client.aio_pwrite(data, 0)
    while not client.aio_command_completed(write):
        assert client.poll(10_000) != 0
