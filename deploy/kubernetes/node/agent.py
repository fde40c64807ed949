"""The program and the agent's service on the node."""

import hashlib
import re
import shutil
import subprocess
import time
from pathlib import Path

from . import cluster, host

HOME = Path("/opt/spillway")  # In the image it holds one version, made by make-portable.
CURRENT = HOME / "current"
PROGRAM = CURRENT / "sbin/spillway"
STARTED_WITH = HOME / "started-with"  # The version and settings of the last successful start.
STARTING = HOME / "starting"  # While it exists, the node may be running anything.
HOST_SWAP = CURRENT / "host-swap"
SWAP_SETTINGS = "/run/spillway-swap/settings"  # Exists while swap is on.
SLABS = "/run/spillway-slabs"
RUNTIME_SOCKET = "/run/nri/nri.sock"
SHORTCUT = "/usr/local/bin/spillway"
PACKAGED_PROGRAM = "/usr/bin/spillway"
UNIT = Path("/etc/systemd/system/spillway.service")
# Every unit that any version has had.
UNITS = [UNIT, *(UNIT.with_name(f"spillway-{name}.service") for name in ("nri", "ramfs", "swap"))]
CONFIG = "/etc/spillway/agent.toml"
SECRET = "/etc/spillway/secret"
HEADING = "# Written by Spillway's DaemonSet. Edit its ConfigMap, not this file.\n"
PEERS_LINE = re.compile(r"^peers = .*\n", re.MULTILINE)
LOG_LINES_SHOWN = 10
# When the DaemonSet is deleted its pods leave the service one by one, but the agents run on. No pod
# that is being deleted lives this long.
PEER_ABSENCE_SECONDS = 600
FAILURES = Path("/failures")  # Lasts as long as the pod, however often its containers are run.

_missing_since = {}


def is_installed():
    return host.path(STARTED_WITH).exists()


def _peers_line():
    """A peer stays until the look-ups that succeed have long been without it."""
    line = PEERS_LINE.search(host.read(CONFIG) or "")
    peers = set(re.findall(r'address = "(.*?)"', line[0] if line else ""))
    if found := set(cluster.peers()):
        now = time.monotonic()
        missing = {peer: _missing_since.get(peer, now) for peer in peers - found}
        _missing_since.clear()
        _missing_since.update(missing)
        peers = found | {peer for peer in missing if now - missing[peer] < PEER_ABSENCE_SECONDS}
    return "peers = [%s]\n" % ", ".join(f'{{ address = "{peer}" }}' for peer in sorted(peers))


def _copy_version(version):
    if not host.path(version).exists():
        draft = host.path(f"{version}.new")
        shutil.rmtree(draft, ignore_errors=True)
        shutil.copytree(version, draft)
        draft.rename(host.path(version))


def _remove_versions_but(version):
    """Running processes keep the files that they have mapped."""
    for folder in host.path(HOME).iterdir():
        if folder.is_dir() and not folder.is_symlink() and folder.name != version.name:
            shutil.rmtree(folder)


def _start(version, settings):
    host.write(STARTING, "")
    host.link(CURRENT, version.name)
    host.write(CONFIG, f'{HEADING}{_peers_line()}secret_file = "{SECRET}"\n{settings}')
    for unit in UNITS:
        if (text := host.read(version / unit.name)) is not None:
            host.write(unit, text)
        else:
            host.remove(unit)
    has_plugin = host.path(version / "spillway-nri.service").exists()
    if has_plugin:
        host.run(HOST_SWAP, "prepare")  # Its unit runs on through an upgrade.
    host.run("systemctl", "daemon-reload")
    host.run("systemctl", "enable", "spillway")
    host.restart("spillway")
    if has_plugin:
        host.restart("spillway-nri")
    else:
        subprocess.run(host.command("systemctl", "stop", "spillway-nri"), capture_output=True)
    host.write(STARTED_WITH, f"{version}\n{settings}")
    host.remove(STARTING)


def _start_or_go_back(version, settings):
    """The kubelet retries for ever, and each restart holds up the node's borrowers, so a pod tries only once."""
    secret = cluster.secret()
    record = FAILURES / hashlib.sha256((settings + secret).encode()).hexdigest()
    if record.exists():
        raise host.Failure(record.read_text())
    earlier, earlier_secret = host.read(STARTED_WITH), host.read(SECRET)
    host.write(SECRET, secret, mode=0o600)
    try:
        _start(version, settings)
    except host.Failure as failure:
        log = host.run("journalctl", "--identifier=spillway", "--output=cat",
                       f"--lines={LOG_LINES_SHOWN}")
        record.write_text(f"the agent did not start; delete this pod to try again. Its log:\n{log}")
        if earlier and earlier_secret:
            print("going back to the last version and settings that worked")
            earlier_version, _, earlier_settings = earlier.partition("\n")
            host.write(SECRET, earlier_secret, mode=0o600)
            _start(Path(earlier_version), earlier_settings)
        raise host.Failure(record.read_text()) from failure


def install():
    """Restarts the agent only for a new version or new settings."""
    if host.path(PACKAGED_PROGRAM).exists():
        raise host.Failure("this node has Spillway's Debian package; remove that first")
    [version] = HOME.iterdir()
    settings = cluster.settings()
    if host.read(STARTED_WITH) == f"{version}\n{settings}" and not host.path(STARTING).exists():
        print(f"{version.name} is installed already")
        host.run("systemctl", "start", "spillway")
        return
    print(f"installing {version.name}")
    _copy_version(version)
    _start_or_go_back(version, settings)
    _remove_versions_but(version)
    try:
        host.link(SHORTCUT, PROGRAM)
    except OSError as error:
        print(f"the node's command is {PROGRAM}, since {SHORTCUT} cannot be made: {error}")


def obstacle_to_paging() -> str:
    """Empty if there is none."""
    if not host.path(RUNTIME_SOCKET).exists():
        return f"there is no {RUNTIME_SOCKET}; it needs containerd 2, or NRI enabled in containerd 1.7"
    doctor = subprocess.run(host.command(PROGRAM, "doctor"), capture_output=True, text=True)
    return "; ".join(dict.fromkeys(re.findall(r"(?m)^FAIL +(?:kubelet|swap) +(.*)", doctor.stdout)))


def write_peers_and_secret():
    """Returns whether either has changed, and so whether the agent should reload."""
    new_peers = host.write(CONFIG, PEERS_LINE.sub(_peers_line(), host.read(CONFIG), count=1))
    return host.write(SECRET, cluster.secret(), mode=0o600) or new_peers


def _stop_for_good() -> None:
    """If swap has to stay on, the node needs its agent and its program."""
    started_with = host.read(STARTED_WITH)
    host.remove(STARTED_WITH)
    if not host.path(UNIT).exists():
        return
    host.run("systemctl", "disable", "--now", "spillway")
    try:
        if host.path(SWAP_SETTINGS).exists():
            host.run(PROGRAM, "swap", "off")
    except host.Failure:
        if started_with:
            host.write(STARTED_WITH, started_with)
        host.run("systemctl", "enable", "--now", "spillway")
        raise
    host.run("systemctl", "stop", "spillway-nri", "spillway-swap")


def uninstall():
    _stop_for_good()
    if host.path(SHORTCUT).is_symlink():
        host.remove(SHORTCUT)
    host.remove(*UNITS, CONFIG, SECRET)
    subprocess.run(host.command("umount", "--quiet", SLABS))  # An agent that was killed has left its slabs there.
    host.run("systemctl", "daemon-reload")
    shutil.rmtree(host.path(HOME), ignore_errors=True)
