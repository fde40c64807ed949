import subprocess

import pytest

from harness import MIB
from harness.container import Container
from harness.puppet import PUPPET, Puppet
from harness.repeat import Repeat


@pytest.fixture
def start_puppet(cleanup):
    """Takes a host. Gives a container and its puppet, which holds 64 MiB under a limit of 32.

    The test must be marked `swap`. A machine has one swap, so only one of its hosts can have puppets.
    """

    def start(host):
        container = cleanup.enter_context(Container(host, 32 * MIB, [PUPPET]))
        cleanup.callback(lambda: print(container.log()[-20000:]))
        puppet = Puppet(container.process)
        puppet.do("pin", "grow 64")
        return container, puppet

    return start


@pytest.fixture
def verified_traffic():
    """Takes a device. Gives a Repeat of fio, which rewrites and checks its first 4 MiB."""

    def repeat(device):
        command = device.fio("--size=4M", "--rw=randwrite", "--bsrange=4k-64k", "--iodepth=8",
                             "--rate=16M", "--verify=crc32c", "--verify_fatal=1", "--randrepeat=0")
        return Repeat(lambda: subprocess.run(command, check=True, stdout=subprocess.DEVNULL))

    return repeat
