"""A drain that leaves two copies in one rack says so (bug 2119)."""

from harness import MIB, wait_until

WARNING = "too few racks have room"


def test_a_drain_that_leaves_too_few_racks(start_cluster, start_device):
    home, first, second, third, second_too = start_cluster(hosts=5, slab="1M").hosts
    second_too.configure(rack=second.status()["rack"], lend=0)
    second_too.restart()
    device = start_device(home, 4 * MIB, "3")
    device.fill()
    wait_until(lambda: device.status()["makeshift_bytes"] == 0, "each copy has a rack of its own")
    device.wait_until_nothing_is_leased_ahead(3 * device.size)  # Or a search for room would say so.
    second_too.lend("256M")
    logged = len(device.log.read_text())
    third.command("drain")
    assert first.lent_bytes() > 0 and device.status()["makeshift_bytes"] == device.size
    assert WARNING in device.log.read_text()[logged:]
