"""Pods whose containers are puppets: see tests/programs/puppet.cc."""

import json
from pathlib import Path

from cluster import api, eventually, sh

BUNDLES = Path("/run/containerd/io.containerd.runtime.v2.task/k8s.io")
MIB = 1 << 20


def container(name="main", limit="256Mi", guaranteed=False, **fields):
    """As an unprivileged user, under the runtime's own seccomp and AppArmor profiles."""
    limits = {"memory": limit, "cpu": "2"} if limit else {}
    resources = ({"limits": {**limits, "cpu": "500m"}} if guaranteed else
                 {"limits": limits, "requests": {"memory": "16Mi", "cpu": "10m"}})
    return {"name": name, "image": "localhost/puppets:latest", "imagePullPolicy": "Never",
            "command": ["/bin/puppet"], "stdin": True, "resources": resources,
            "securityContext": {"runAsUser": 1000, "allowPrivilegeEscalation": False,
                                "capabilities": {"drop": ["ALL"]},
                                "seccompProfile": {"type": "RuntimeDefault"}}, **fields}


class Pod:
    def __init__(self, name, annotations=None, containers=None, restart="Never"):
        self.name = name
        self.uid = api("/api/v1/namespaces/default/pods", {
            "metadata": {"name": name, "annotations": annotations or {}},
            "spec": {"containers": containers or [container()], "restartPolicy": restart,
                     "terminationGracePeriodSeconds": 1}})["metadata"]["uid"]

    def status(self, name):
        status = api(f"/api/v1/namespaces/default/pods/{self.name}")["status"]
        return next((each for each in status.get("containerStatuses", []) if each["name"] == name),
                    {"state": {}})

    def await_state(self, state, name="main"):
        return eventually(f"{self.name}/{name} is {state}", lambda: self.status(name)["state"].get(state))

    def puppet(self, name="main"):
        self.await_state("running", name)
        return Puppet(self, self.status(name))

    def delete(self):
        sh(f"kubectl delete pod {self.name} --wait=false")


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
        """For one that may keep 256 MiB resident."""
        self.do("grow 320", "check")
        assert int(self.ask("out")) >= 64 * MIB, f"too few of {self.name}'s pages are out"
        return self

    def limit_seen(self):
        return int((self.process / "root/sys/fs/cgroup/memory.max").read_text())

    def setting(self, file):
        return int((self.cgroup / file).read_text())
