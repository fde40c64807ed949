"""Bug 373."""

import shutil

from harness import spillway
from harness.process import state


def test_a_cluster_whose_folder_was_deleted_can_be_stopped_and_no_other_with_it(start_cluster):
    deleted, other = start_cluster(hosts=2, racks=2), start_cluster(hosts=1, racks=1)
    agents = [host.pid for host in deleted.hosts]
    aside = shutil.move(deleted.directory, f"{deleted.directory}.aside")
    try:
        spillway("cluster", "down", "--dir", deleted.directory)
    finally:
        shutil.move(aside, deleted.directory)
    assert all(state(agent) in (None, "Z") for agent in agents)
    assert other[0].status()


def test_hosts_are_stopped_though_some_of_their_folders_were_deleted(start_cluster):
    """Bug 2143."""
    cluster = start_cluster(hosts=4, racks=4)
    agents = [host.pid for host in cluster.hosts]
    folder = cluster.directory / "host1"
    aside = shutil.move(folder, f"{cluster.directory}.aside")
    try:
        spillway("cluster", "down", "--dir", cluster.directory)
    finally:
        shutil.move(aside, folder)
    assert all(state(agent) in (None, "Z") for agent in agents)
