"""The process that stands between systemd and the agent. package/killed_service.sh has its reason."""

import fcntl
import os
import signal
import socket
import subprocess

import pytest

from harness import process
from harness.program import SPILLWAY, wait_until


class Service:
    """Plays systemd's part for one host."""

    def __init__(self, host, cleanup):
        self.host, self.cleanup, self.watcher = host, cleanup, None
        self.news = cleanup.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.news.bind(str(host.directory / "notify"))
        self.news.settimeout(30)
        host.kill()

    def launch(self):
        self.watcher = self.cleanup.enter_context(subprocess.Popen(
            [SPILLWAY, "agent", "--config", self.host.config, "--watcher", self.host.directory],
            env={**os.environ, "NOTIFY_SOCKET": self.news.getsockname()}, stderr=subprocess.PIPE, text=True))
        self.cleanup.callback(self.watcher.kill)

    def await_agent(self):
        assert self.news.recv(100) == b"READY=1"
        self.host.status()
        return int((self.host.directory / "agent.pid").read_text())

    def start(self):
        self.launch()
        return self.await_agent()


@pytest.fixture
def service(start_cluster, cleanup):
    return Service(start_cluster(hosts=1)[0], cleanup)


def test_it_passes_a_reload_and_a_stop_on(service):
    service.start()
    service.host.configure(lend="32M")
    service.watcher.send_signal(signal.SIGHUP)
    wait_until(lambda: service.host.status()["needs_restart"] == ["lend"], "the settings are read again")
    service.watcher.terminate()
    assert service.watcher.wait(30) == 0


def test_it_fails_when_the_agent_is_killed(service):
    os.kill(service.start(), signal.SIGKILL)
    assert service.watcher.wait(30) == 1


def test_it_fails_with_an_agent_that_cannot_start(service):
    service.host.configure(lned="32M")
    service.launch()
    assert "lned" in service.watcher.communicate(timeout=30)[1]
    assert service.watcher.returncode != 0


def test_the_agent_dies_with_it_and_the_next_starts_at_once(service):
    agent = service.start()
    service.watcher.kill()
    assert service.start() != agent
    wait_until(lambda: process.state(agent) in (None, "Z"), "the first is dead")


def test_it_waits_for_its_predecessor(service, cleanup):
    folder = os.open(service.host.directory, os.O_RDONLY)
    cleanup.callback(os.close, folder)
    fcntl.flock(folder, fcntl.LOCK_EX)
    service.launch()
    with pytest.raises(subprocess.TimeoutExpired):
        service.watcher.wait(1)
    assert service.host.command("status", check=False).returncode != 0
    fcntl.flock(folder, fcntl.LOCK_UN)
    service.await_agent()
