"""The real plugin beside a real agent and swap. The test plays the runtime's part of NRI."""

import itertools
import socket
import struct

import pytest

from harness import MIB, SPILLWAY, machine_swap, wait_until

pytestmark = pytest.mark.swap

TO_THE_PLUGIN = 1  # One of the two connections that share the socket.


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


class Runtime:
    def __init__(self, connection):
        self._connection = connection
        self._streams = itertools.count(1, 2)
        self._call(b"Configure", b"")
        self._call(b"Synchronize", b"")

    def _call(self, method, argument):
        request = field(1, b"nri.pkg.api.v1alpha1.Plugin") + field(2, method) + field(3, argument)
        frame = struct.pack(">IIBB", len(request), next(self._streams), 1, 0) + request
        self._connection.sendall(struct.pack(">II", TO_THE_PLUGIN, len(frame)) + frame)
        while True:
            channel, length = struct.unpack(">II", self._connection.recv(8, socket.MSG_WAITALL))
            answer = self._connection.recv(length, socket.MSG_WAITALL)
            if channel == TO_THE_PLUGIN:
                return answer

    def create(self, **annotations):
        """Gives the encoded answer for a container with a limit of 128 MiB."""
        pod = b"".join(field(6, field(1, f"spillway.{key}".encode()) + field(2, value.encode()))
                       for key, value in annotations.items())
        container = field(1, b"id") + field(3, b"name") + field(11, field(3, field(1, field(1, field(1, 128 * MIB)))))
        return self._call(b"CreateContainer", field(1, pod) + field(2, container))


@pytest.fixture
def runtime(cluster, cleanup, start_process):
    path = str(cluster.directory / "nri.sock")
    listener = cleanup.enter_context(socket.create_server(path, family=socket.AF_UNIX))
    start_process([SPILLWAY, "nri", "--config", cluster[0].config, "--runtime", path])
    return Runtime(cleanup.enter_context(listener.accept()[0]))


def test_a_pod_turns_swap_on_and_gets_no_less_protection_than_it_demands(cluster, runtime):
    """Bugs 2121 and 2125."""
    assert b"swap is off" in runtime.create(enable="true")
    wait_until((machine_swap.FOLDER / "on").exists, "swap is on", seconds=90)
    assert b"memory.swap.max" in runtime.create(enable="true")

    cluster[0].configure(protection="3")
    assert b"survives fewer failures" in runtime.create(enable="true", protection="3")
