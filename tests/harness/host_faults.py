"""Things that befall a cluster while its first host has a container that spills."""


def kill_a_donor(cluster):
    cluster.fullest_donor().kill()


def pause_a_donor(cluster):
    cluster.fullest_donor().pause()


def reclaim_from_a_donor(cluster):
    cluster.fullest_donor().reclaim()


def restart_own_agent(cluster):
    cluster[0].restart()


def fill_the_pool(cluster):
    """Takes all but two slabs away, so that most pages must go to the local disk."""
    for donor in cluster.hosts[1:]:
        donor.reclaim()
    for donor in cluster.hosts[1:3]:
        donor.lend("4M")


FAULTS = [kill_a_donor, pause_a_donor, reclaim_from_a_donor, restart_own_agent, fill_the_pool]
