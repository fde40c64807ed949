"""What the DaemonSet does for the agent, in histories that the guest does not have."""

import importlib
import tomllib
import types

import pytest

from harness import ROOT


@pytest.fixture
def agent(monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(ROOT / "deploy/kubernetes")
    agent = importlib.import_module("node.agent")
    monkeypatch.setattr(agent.host, "MOUNT", tmp_path)
    monkeypatch.setattr(agent.cluster, "secret", lambda: "secret")
    return agent


def test_pods_that_are_being_deleted_stay_among_the_peers(agent, monkeypatch):
    agent.host.write(agent.CONFIG, "peers = []\n")

    def peers_at(second, found):
        clock = types.SimpleNamespace(monotonic=lambda: second)
        monkeypatch.setattr(agent, "time", clock, raising=False)
        monkeypatch.setattr(agent.cluster, "peers", lambda: found)
        agent.write_peers_and_secret()
        return [peer["address"] for peer in tomllib.loads(agent.host.read(agent.CONFIG))["peers"]]

    nodes = ["10.0.0.1:7460", "10.0.0.2:7460", "[fd00::3]:7460"]
    assert peers_at(0, nodes) == nodes
    assert peers_at(30, nodes[:1]) == nodes
    assert peers_at(60, nodes[:2]) == nodes
    assert peers_at(3600, []) == nodes
    assert peers_at(3630, nodes[:1]) == nodes[:2]


def test_a_change_that_is_undone_while_the_node_drains_is_undone_there(agent, monkeypatch, tmp_path):
    image = tmp_path / "image"
    (image / "1").mkdir(parents=True)
    (image / "1/spillway.service").touch()
    (image / "1/spillway-nri.service").write_text("plugin")
    monkeypatch.setattr(agent, "HOME", image)
    monkeypatch.setattr(agent.host, "run", lambda *words: "")
    monkeypatch.setattr(agent.cluster, "peers", list)
    agent.host.path(agent.CURRENT).parent.mkdir(parents=True)

    def install(settings, restart=lambda service: None):
        monkeypatch.setattr(agent.cluster, "settings", lambda: settings)
        monkeypatch.setattr(agent.host, "restart", restart)
        agent.install()

    def delete_the_pod(service):
        raise SystemExit

    install("lend = 1\n")
    with pytest.raises(SystemExit):
        install("lend = 2\n", delete_the_pod)
    install("lend = 1\n")
    assert tomllib.loads(agent.host.read(agent.CONFIG))["lend"] == 1
    assert agent.host.read("/etc/systemd/system/spillway-nri.service") == "plugin"
    install("lend = 1\n", delete_the_pod)  # There is nothing left to restart for.
