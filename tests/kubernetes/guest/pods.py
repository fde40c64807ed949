"""Pods whose containers are puppets: see tests/programs/puppet.cc."""

import json
from pathlib import Path

from cluster import api, eventually

BUNDLES = Path("/run/containerd/io.containerd.runtime.v2.task/k8s.io")
MIB = 1 << 20
PODS = "/api/v1/namespaces/default/pods"
LIMIT = 96  # MiB, unless a container is given another.


def resources(limit=LIMIT, guaranteed=False, cpu="2"):
    limits = {"memory": f"{limit}Mi", "cpu": "700m" if guaranteed else cpu} if limit else {}
    return {"limits": limits, "requests": limits if guaranteed else {"memory": "16Mi", "cpu": "10m"}}


def container(name="main", limit=LIMIT, guaranteed=False, **fields):
    """As an unprivileged user, under the runtime's own seccomp and AppArmor profiles."""
    return {"name": name, "image": "localhost/puppets:latest", "imagePullPolicy": "Never",
            "command": ["/bin/puppet"], "stdin": True, "resources": resources(limit, guaranteed),
            "securityContext": {"runAsUser": 1000, "allowPrivilegeEscalation": False,
                                "capabilities": {"drop": ["ALL"]},
                                "seccompProfile": {"type": "RuntimeDefault"}}, **fields}


class Pod:
    def __init__(self, name, annotations=None, containers=None, restart="Never", **spec):
        self.name = name
        self.uid = api(PODS, {
            "metadata": {"name": name, "annotations": annotations or {}},
            "spec": {"containers": containers or [container()], "restartPolicy": restart,
                     "terminationGracePeriodSeconds": 1, **spec}})["metadata"]["uid"]

    def whole_status(self):
        return api(f"{PODS}/{self.name}")["status"]

    def status(self, name="main"):
        return next((each for each in self.whole_status().get("containerStatuses", []) if each["name"] == name),
                    {"state": {}})

    def await_state(self, state, name="main"):
        return eventually(f"{self.name}/{name} is {state}", lambda: self.status(name)["state"].get(state))

    def puppet(self, name="main"):
        self.await_state("running", name)
        return Puppet(self, self.status(name))

    def await_refusal(self):
        """Returns the reason why its container is not created."""
        def refusal():
            waiting = self.status()["state"].get("waiting", {})
            return waiting.get("reason") == "CreateContainerError" and waiting["message"]
        return eventually(f"{self.name} is refused", refusal)

    def resize(self, wanted, name="main"):
        api(f"{PODS}/{self.name}/resize", {"spec": {"containers": [{"name": name, "resources": wanted}]}}, "PATCH")

    def delete(self):
        api(f"{PODS}/{self.name}", method="DELETE")


class Puppet:
    """It is spoken to through its standard input, and answers in the log that the kubelet keeps."""

    def __init__(self, pod, status):
        self.pod = pod
        self.name = f"default/{pod.name}/{status['name']}"
        bundle = BUNDLES / status["containerID"].removeprefix("containerd://")
        self.spec = json.loads((bundle / "config.json").read_text())
        self.process = Path("/proc", (bundle / "init.pid").read_text())
        self.cgroup = Path("/sys/fs/cgroup" + (self.process / "cgroup").read_text().strip()[3:])
        self._log = Path(f"/var/log/pods/default_{pod.name}_{pod.uid}/{status['name']}/"
                         f"{status['restartCount']}.log")

    def _answers(self):
        return [line.split()[-1] for line in self._log.read_text().splitlines() if " stdout " in line]

    def send(self, command):
        (self.process / "fd/0").write_text(command + "\n")

    def ask(self, command):
        earlier = len(self._answers())
        self.send(command)
        eventually(f"{self.name} answers '{command}'",
                   lambda: len(self._answers()) > earlier or not self.process.exists())
        assert self.process.exists(), f"{self.name} died of '{command}': {self._log.read_text()}"
        return self._answers()[earlier]

    def do(self, *commands):
        for command in commands:
            assert self.ask(command) == "ok", f"{self.name} could not {command}"

    def spill(self):
        """For one that may keep LIMIT resident."""
        self.do(f"grow {LIMIT + 24}")
        assert int(self.ask("out")) >= 20 * MIB, f"too few of {self.name}'s pages are out"
        return self

    def limit_seen(self):
        """In MiB, as a runtime that heeds both files reads it."""
        texts = ((self.process / "root/sys/fs/cgroup" / name).read_text() for name in ("memory.max", "memory.high"))
        return min(int(text) for text in texts if text != "max\n") // MIB

    def sizes(self):
        """Its limit and its allowance, in MiB."""
        return tuple(int((self.cgroup / name).read_text()) // MIB for name in ("memory.max", "memory.swap.max"))
