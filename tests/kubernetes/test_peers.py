"""The DaemonSet's list of peers, on more nodes than the guest has."""

import importlib
import tomllib
import types

from harness import ROOT


def test_pods_that_are_being_deleted_stay_among_the_peers(monkeypatch, tmp_path):
    monkeypatch.syspath_prepend(ROOT / "deploy/kubernetes")
    agent = importlib.import_module("node.agent")
    monkeypatch.setattr(agent.host, "MOUNT", tmp_path)
    monkeypatch.setattr(agent.cluster, "secret", lambda: "secret")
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
