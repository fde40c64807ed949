"""Real containers, under runc, confined as a container engine would confine them."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from .cgroup import MOUNT, V2, Cgroup
from .program import wait_until
from .puppet import PROGRAMS, Puppet

PROFILE = Path("/usr/share/containers/seccomp.json")
USER = 1000
FIRST_MAPPED_ID = 2_000_000
NAMESPACES = ("pid", "network", "ipc", "uts", "mount", "cgroup")


def seccomp_profile():
    """Podman's default profile, resolved as Podman does for x86-64 and no capabilities."""

    def applies(rule):
        includes = rule.get("includes", {})
        return not includes.get("caps") and "amd64" in includes.get("arches", ["amd64"])

    return {**(profile := json.loads(PROFILE.read_text())),
            "syscalls": list(filter(applies, profile["syscalls"]))}


def make_root(root):
    """A root file system with busybox and the self-checking programs."""
    for name in ("bin", "dev", "proc", "sys/fs/cgroup", "tmp", "var"):
        (root / name).mkdir(parents=True)
    (root / "tmp").chmod(0o1777)
    (root / "var/tmp").symlink_to("../tmp")
    shutil.copy(shutil.which("busybox"), root / "bin")
    for name in ("puppet", "hazards"):
        shutil.copy(PROGRAMS / f"{name}_static", root / "bin" / name)


class OciContainer:
    """Starts at once, with pipes for stdin and stdout. As a context manager, it is deleted on exit.

    Its cgroup is `name` and `name_suffix`, inside `parent`, a Cgroup.
    """

    def __init__(self, parent, limit, command, user_namespace=False, unconfined=False, name_suffix=""):
        self._folder = Path(tempfile.mkdtemp(prefix="spillway-oci-", dir="/var/tmp"))
        self._folder.chmod(0o755)
        self._parent = parent
        self.name = self._folder.name
        self.cgroup = Cgroup(parent.path / (self.name + name_suffix))
        make_root(self._folder / "rootfs")
        spec = self._specification(limit, command, user_namespace)
        if unconfined:  # As Kubernetes starts a container by default.
            del spec["linux"]["seccomp"]
            spec["process"]["noNewPrivileges"] = False
        (self._folder / "config.json").write_text(json.dumps(spec))
        with (self._folder / "stderr").open("a") as log:
            self.runtime = subprocess.Popen(
                self._runc("run", "--bundle", self._folder, self.name), text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log)

    def _specification(self, limit, command, user_namespace):
        # On v1, a relative path is beneath the runtime's own cgroup in every hierarchy.
        cgroup = f"/{self.cgroup.path.relative_to(MOUNT)}" if V2 else self.cgroup.path.name
        linux = {"cgroupsPath": cgroup, "seccomp": seccomp_profile(),
                 "resources": {"memory": {"limit": limit} if limit else {}},
                 "namespaces": [{"type": kind} for kind in NAMESPACES]}
        if user_namespace:
            linux["namespaces"].append({"type": "user"})
            linux["uidMappings"] = linux["gidMappings"] = [
                {"containerID": 0, "hostID": FIRST_MAPPED_ID, "size": 65536}]
        return {
            "ociVersion": "1.0.2", "root": {"path": "rootfs"},
            "process": {"args": [str(word) for word in command], "env": ["PATH=/bin"],
                        "cwd": "/tmp", "user": {"uid": USER, "gid": USER}, "capabilities": {},
                        "noNewPrivileges": True},
            "mounts": [{"destination": "/proc", "type": "proc", "source": "proc"},
                       {"destination": "/dev", "type": "tmpfs", "source": "tmpfs"},
                       {"destination": "/dev/shm", "type": "tmpfs", "source": "tmpfs"},
                       {"destination": "/sys/fs/cgroup", "type": "cgroup", "source": "cgroup",
                        "options": ["ro"]}],
            "linux": linux}

    def _runc(self, *arguments):
        command = ["runc", "--root", self._folder / "state", *map(str, arguments)]
        return command if V2 else self._parent.wrap(command)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        with self.runtime:
            print(f"{self.name}, whose runtime's status is {self.runtime.poll()}:\n{self.log()}")
            # Or runc may give up on a cgroup that is slow to empty, and leave it behind.
            with contextlib.suppress(TimeoutError):
                wait_until(self.cgroup.kill, f"{self.name} has died", seconds=10)
            self.control("delete", "--force", self.name, check=False)
            self.runtime.kill()
        shutil.rmtree(self._folder)

    def control(self, *arguments, check=True):
        """Runs one of the runtime's commands."""
        return subprocess.run(self._runc(*arguments), stdin=subprocess.DEVNULL, text=True,
                              stdout=subprocess.PIPE, check=check, timeout=60)

    def puppet(self):
        """For a container whose command is `puppet`."""
        return Puppet(self.runtime, self.cgroup)

    def log(self):
        return (self._folder / "stderr").read_text(errors="replace")

    def finish(self, seconds=120):
        """Closes stdin, and returns the exit status."""
        self.runtime.communicate(timeout=seconds)
        return self.runtime.returncode

    def status(self, host):
        """Its entry among the containers of the host's status, once it has one."""

        def find():
            return next((entry for entry in host.status()["containers"] if entry["name"] == self.cgroup.path.name), None)

        return wait_until(find, f"{self.name} is listed")
