"""Bug 972, under the pager."""

from harness import MIB, wait_until
from harness.cgroup import Cgroup
from harness.oci import OciContainer


def test_a_container_that_opts_out_has_no_pager(cluster, cleanup):
    host, parent = cluster[0], cleanup.enter_context(Cgroup.create())
    host.configure(attach_under=str(parent.path))
    host.restart()

    def start(**annotations):
        container = cleanup.enter_context(OciContainer(parent, 96 * MIB, ("puppet",), hook=host, annotations=annotations))
        container.puppet().do("grow 1")
        return container

    start(**{"spillway.enable": "false"})
    host.restart()
    found = start()
    wait_until(lambda: [each["name"] for each in host.status()["borrowers"]] == [found.cgroup.path.name],
               "only the other container has a pager")
