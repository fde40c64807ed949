"""A borrower pages nothing out until an agent has recorded it."""

import socket
import subprocess

import pytest

from harness import MIB, SPILLWAY, wait_until
from harness.device import accepts


@pytest.mark.parametrize("agent", ["stays away", "returns"])
def test_a_borrower_whose_enrolment_is_not_heard_waits_for_an_agent(cleanup, start_cluster, agent):
    host = start_cluster(hosts=3, lend="64M", slab="4M")[0]
    relay, nbd = host.socket.with_name("relay.sock"), host.socket.with_name("nbd.sock")
    with socket.socket(socket.AF_UNIX) as listener, socket.socket(socket.AF_UNIX) as upstream:
        listener.bind(str(relay))
        listener.listen()
        device = cleanup.enter_context(subprocess.Popen(
            [SPILLWAY, "device", "--agent", relay, "--size", str(MIB), "--nbd", nbd],
            stderr=subprocess.PIPE, text=True))
        cleanup.callback(device.kill)
        upstream.connect(str(host.socket))
        with listener.accept()[0] as caller, caller.makefile("rb") as said:
            upstream.sendall(said.readline())
            with upstream.makefile("rb") as answers:
                caller.sendall(answers.readline())
            assert b"enrolment" in said.readline()
            relay.unlink()
            if agent == "returns":
                relay.hardlink_to(host.socket)
    wait_until(lambda: accepts(nbd) or device.poll() is not None, "it serves or ends")
    if agent == "returns":
        assert device.poll() is None
        assert [each["pid"] for each in host.status()["borrowers"]] == [device.pid]
    else:
        assert device.poll() not in (None, 0)
        assert "did not enrol this borrower" in device.stderr.read()
