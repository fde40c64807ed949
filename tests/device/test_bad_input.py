"""Bad flags, configurations, frames and NBD requests are named, and harm no stored page."""

import contextlib
import os
import socket
import struct

import nbd
import pytest

from harness import MIB, PAGE, spillway, wait_until, wait_until_steady
from harness.checks import assert_same

pytestmark = pytest.mark.sanitized

SIZE = 40 * MIB
GOOD_CONFIG = 'rack = "a"\nlisten = "127.0.0.1:1"\nsecret_file = "secret"\n'


@pytest.fixture
def device(cluster, start_device):
    """A device with data, which must all still be there after the test."""
    device = start_device(cluster[0], SIZE)
    data = os.urandom(4 * MIB) + bytes(SIZE - 4 * MIB)
    device.write(data[:4 * MIB])
    yield device
    assert_same(device.read(), data)
    assert cluster.serving() == cluster.hosts


def provoke(address, message):
    """Sends bytes, then returns what comes back until the server hangs up."""
    family = socket.AF_INET if isinstance(address, tuple) else socket.AF_UNIX
    received = b""
    with socket.socket(family) as connection, contextlib.suppress(ConnectionError):
        connection.settimeout(30)
        connection.connect(address)
        connection.sendall(message)
        while chunk := connection.recv(65536):
            received += chunk
    return received


@pytest.mark.parametrize("words, complaint", [
    ("frobnicate", "frobnicate"),
    ("status --jsno", "--jsno"),
    ("status --agent /nowhere/agent.sock", "spillway agent"),
    ("device --nbd x", "--size"),
    ("device --nbd x --size 12Q", "'12Q' is not a size"),
    ("device --nbd x --size 0", "--size"),
    ("device --nbd x --size 9T", "--size"),
    ("device --nbd x --size 1M --protection 0+1", "0+1"),
    ("device --nbd x --size 1M --agent /nowhere/agent.sock", "/nowhere/agent.sock"),
    ("lend", "SIZE"),
    ("reclaim lots", "'lots' is not a size"),
    ("agent --config /nowhere/agent.toml", "/nowhere/agent.toml"),
    ("cluster up --dir {tmp} --hosts 0 --racks 1 --lend 1M", "--hosts"),
    ("cluster up --dir {tmp} --hosts 2 --racks 0 --lend 1M", "--racks"),
    ("cluster up --dir {tmp} --hosts 2 --racks 1 --lend 1M --slab 1000", "slab"),
    ("cluster down --dir /nowhere", "no cluster"),
])
def test_bad_flags(tmp_path, words, complaint):
    result = spillway(*words.format(tmp=tmp_path).split(), check=False)
    assert result.returncode in (1, 2)
    assert complaint in result.stderr
    assert result.stdout == ""


@pytest.mark.parametrize("text, complaint", [
    ("rack = ", "agent.toml:1"),
    ('rack = "a"', "'listen' is missing"),
    (GOOD_CONFIG + 'lned = "1G"', "agent.toml:4: unknown setting 'lned'"),
    (GOOD_CONFIG + 'lend = "much"', "agent.toml:4: lend: 'much' is not a size"),
    (GOOD_CONFIG + "lend = -1", "agent.toml:4: lend"),
    (GOOD_CONFIG + "host = 7", "agent.toml:4: host: expected a string"),
    (GOOD_CONFIG + 'metrics = "nowhere"', "agent.toml:4: metrics"),
    (GOOD_CONFIG + 'peers = [{ rack = "b" }]', "'address' is missing"),
    (GOOD_CONFIG, "secret"),
])
def test_bad_configurations(tmp_path, text, complaint):
    (tmp_path / "agent.toml").write_text(text)
    result = spillway("agent", "--config", tmp_path / "agent.toml", check=False)
    assert result.returncode == 1
    assert complaint in result.stderr


def test_nothing_can_be_started_twice(cluster, device):
    for words in (["agent", "--config", cluster[1].config],
                  ["cluster", "up", "--dir", cluster.directory, "--hosts=2", "--racks=2", "--lend=0"],
                  ["device", "--agent", cluster[0].socket, "--size=1M", "--nbd", device.socket]):
        result = spillway(*words, check=False)
        assert result.returncode == 1
        assert "already" in result.stderr
    assert cluster.lent_bytes() > 0


@pytest.mark.parametrize("attempt, code, complaint", [
    (lambda client: client.pread(PAGE, SIZE - 1), "EINVAL", "past the end"),
    (lambda client: client.pread(PAGE, 2**64 - 1), "EINVAL", "past the end"),
    (lambda client: client.pread(33 * MIB, 0), "EINVAL", "too long"),
    (lambda client: client.pwrite(bytes(PAGE), SIZE - 1), "ENOSPC", "past the end"),
    (lambda client: client.pwrite(bytes(33 * MIB), 0), "EINVAL", "too long"),
    (lambda client: client.pwrite(bytes(PAGE), 0, 1 << 9), "EINVAL", "unknown flags"),
    (lambda client: client.trim(SIZE + 1, 0), "EINVAL", "past the end"),
    (lambda client: client.zero(SIZE + 1, 0), "ENOSPC", "past the end"),
    (lambda client: client.cache(PAGE, 0), "EINVAL", "unknown command"),
])
def test_bad_nbd_requests(device, attempt, code, complaint):
    client = device.connect()
    client.set_strict_mode(0)
    with pytest.raises(nbd.Error) as refusal:
        attempt(client)
    assert refusal.value.errno == code
    assert complaint in device.log.read_text()
    assert client.pread(1, SIZE - 1) == b"\0"


def test_broken_nbd_conversations(device):
    def option(number, data=b""):
        return struct.pack(">I8sII", 3, b"IHAVEOPT", number, len(data)) + data

    def request(command, length):
        return struct.pack(">IHHQQI", 0x25609513, 0, command, 0, 0, length)

    abort = option(2)[4:]
    assert b"don't add up" in provoke(str(device.socket), option(7, b"\xff" * 8) + abort)
    assert b"default" in provoke(str(device.socket), option(7, b"\0\0\0\1x\0\0") + abort)
    for message, complaint in [(b"GET / HTTP/1.1\r\n\r\n", "client flags"),
                               (option(1) + bytes(28), "request magic"),
                               (option(7, bytes(MIB)), "too long")]:
        provoke(str(device.socket), message)
        assert complaint in device.log.read_text()
    for message in (request(1, MIB) + bytes(MIB - 1), request(0, MIB) * 500):
        with socket.socket(socket.AF_UNIX) as vanishing:
            vanishing.connect(str(device.socket))
            vanishing.sendall(option(1) + message)


def wait_until_spare_slabs_are_back(cluster):
    """The data fills one stripe, unless a slow donor has made some of it go to another."""
    wait_until_steady(cluster.lent_bytes, "the spare slabs have gone back", 8, or_until=2 * 4 * MIB)


def test_strangers_are_turned_away(cluster, device):
    wait_until_spare_slabs_are_back(cluster)
    donor = cluster.fullest_donor()
    lent = donor.lent_bytes()
    for service in ("listen", "metrics"):
        address, port = donor.status()[service].split(":")
        for message in (os.urandom(MIB), bytes(MIB), b"\xff" * MIB):
            provoke((address, int(port)), message)
    assert "127.0.0.1" in donor.log.read_text()
    for message in (b"nonsense\n", b'{"type": 5}\n', b'{"type": "lend", "bytes": -1}\n',
                    b"[" * 3000 + b"\n"):
        assert b"error" in provoke(str(donor.socket), message)
    provoke(str(donor.socket), bytes(8 * MIB))
    assert donor.lent_bytes() == lent


def test_a_host_with_the_wrong_secret_gets_no_slab(cluster, start_device):
    (cluster.directory / "secret").write_text("f" * 64)
    cluster[0].restart()
    device = start_device(cluster[0], MIB)
    device.write(os.urandom(MIB))
    assert cluster.lent_bytes() == 0
    wait_until(lambda: "secret" in device.log.read_text(), "the log names the problem")


def test_cluster_up_takes_set_more_than_once(tmp_path):
    result = spillway("cluster", "up", "--dir", tmp_path, "--hosts=1", "--racks=1", "--lend=0",
                      "--set", "swap_areas = 3", "--set", 'swap_size = "4K"', check=False)
    spillway("cluster", "down", "--dir", tmp_path, check=False)
    assert "swap_size" in result.stderr and "each of 3 areas" in result.stderr
