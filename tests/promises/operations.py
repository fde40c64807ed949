"""Settings, quotas, membership, the tools that watch a cluster, and `attach`."""
import contextlib
import json
import os
import re
import socket
import struct
import subprocess
import urllib.request
from collections import Counter
from pathlib import Path
from time import sleep

from .rig import M, SPILLWAY, Attached, Device, Host, has_programs, shell, together, until
from .scenarios import PROTECTIONS, hold, load, restart_own_agent


@has_programs(PROTECTIONS[:2])
def no_master(rig):
    """Each host in turn, the borrowers' own too, is paused, cut off, and killed."""
    rig.trying("B8")
    home, _ = rig.cluster([0, 1, 2, 3, 4])
    load(rig, ["2", "3"], ["heap"])
    for host in rig.hosts:
        hold(1.5, host.paused())
        hold(1.5, host.cut("inbound", "outbound"))
        if not rig.whole():
            return
        restart_own_agent(rig, 1) if host is home else host.restart(empty_disk=True)
        rig.settle()


def placement(rig):
    """Racks with names in Cyrillic; then one rack alone; then one donor alone, and no local disk."""
    rig.trying("F20")
    _, donors = rig.cluster(["0", "а", "а", "б", "б", "в", "в"], hints=False, slab=2 * M)
    for protection, most in zip(PROTECTIONS, (1 / 2, 1 / 3, 1 / 3)):
        disk, lent = Device(rig, 16 * M, protection).do("fill"), Counter()
        sleep(2)  # Until what it has leased ahead is back.
        for host in donors:
            tenants = host.status()["tenants"]
            lent[host.rack] += sum(t["lent_bytes"] for t in tenants if t["name"] == disk.name)
        share = max(lent.values()) / sum(lent.values())
        rig.saw("F20", f"the fullest rack's share of {protection}", share, "<=", most)
    if rig.whole():
        rig.lose(donors[:2])
        together(lambda h: h.start(empty_disk=True), donors[:2])
    rig.finish()
    rig.cluster([0, 1, 1], slab=2 * M)
    disk = Device(rig, 4 * M).do("fill")
    rig.saw("F20", "makeshift_bytes in one rack", disk.figures()["makeshift_bytes"], ">", 0)
    said = f"{disk.name}: the cluster has too few racks" in (rig.record / "devices.log").read_text()
    rig.saw("F20", "the log says so", said, "==", True)
    rig.finish()
    _, (_, second) = rig.cluster([0, 1, 2], slab=2 * M, disk_limit=0)
    second.lend(0)
    rig.log("fault", kind="no room")
    disk = Device(rig, 4 * M).begin("fill")
    sleep(4)
    rig.saw("F20", "what is stored with one donor", disk.figures().get("stored_bytes"), "==", 0)
    rig.settle()


def quotas(rig):
    """Three donors each have a quota. A volume at its borrow limit is drained and repaired."""
    rig.trying("F19")
    names = ["volume_limit", "host_limit", "park_limit"]
    special = {1 + i: {name: 16 * M} for i, name in enumerate(names)}
    _, donors = rig.cluster([0, 1, 2, 3], slab=2 * M, special=special)
    devices = [Device(rig, 48 * M).do("fill").begin("mix") for _ in range(2)]
    for _ in range(20):
        for host, name in zip(donors, names):
            held = [t["lent_bytes"] + t["parked_bytes"] for t in host.status()["tenants"]]
            most = max(held, default=0) if name == "volume_limit" else sum(held)
            rig.saw("F19", f"what is held under {name}", most, "<=", 16 * M)
        sleep(0.2)
    together(Device.wait, devices)
    rig.finish()
    rig.cluster([0, 1, 2, 3, 4], slab=2 * M, borrow_limit=16 * M, disk_limit=0)
    disk = Device(rig, 8 * M).do("fill")
    rig.saw("F5", "a drain ends at the borrow limit", rig.holders(disk)[0].drain(30), "==", True)
    rig.holders(disk)[0].restart(empty_disk=True)
    rig.settle()
    within = until(lambda: disk.figures()["leased_bytes"] <= 16 * M, 10)
    rig.saw("F19", "it is within its borrow limit again", within, "==", True)


def changed_settings(rig):
    """A rolling restart changes `slab`, shortens the lease and renames every rack, under load."""
    rig.cluster([0, 1, 2, 3], hints=False, slab=4 * M, disk_limit=0)
    Device(rig, 16 * M).do("fill").begin("mix")
    Device(rig, 4 * M).do("fill")
    for host in rig.hosts:
        rig.saw("F5", "a drain ends", host.drain(30), "==", True)
        host.rack += "b"
        host.reconfigure(slab=M, lease_seconds=1)
        host.restart()
    rig.settle()
    sleep(8)
    expired = sum(host.status()["leases_expired"] for host in rig.hosts)
    rig.saw("F15", "leases of healthy volumes that ran out", expired, "==", 0)


def other_protocols(rig):
    """Two peers greet with protocols that are too old and too new."""
    rig.trying("M7")
    home, _ = rig.cluster([0, 1, 2])
    version = home.status()["protocol"]
    strangers = {
        version + step: socket.create_server((f"127.2.0.{2 + step}", 7460)) for step in (-2, 1)
    }
    more = "".join(f', {{address = "{s.getsockname()[0]}:7460"}}' for s in strangers.values())
    home.reconfigure(home.peers + more)
    home.command("reload")
    disk = Device(rig, 8 * M).begin("fill")

    def greet(other):
        strangers[other].settimeout(20)
        caller, _ = strangers[other].accept()
        caller.settimeout(20)
        caller.sendall(b"spillway" + struct.pack("<I", other) + rig.random.randbytes(48))
        with contextlib.suppress(ConnectionResetError):
            return len(caller.recv(4096))
        return 0

    rig.saw("M7", "bytes sent to other protocols", together(greet, strangers), "==", [0, 0])
    disk.wait()
    for other in strangers:
        said = f"it speaks version {other} " in (rig.record / "devices.log").read_text()
        rig.saw("M7", f"the log names version {other}", said, "==", True)


def bad_settings(rig):
    """Each of several bad lines meets a new agent, and a `reload` under load."""
    rig.trying("M8")
    _, (donor, _) = rig.cluster([0, 1, 2])
    Device(rig, 8 * M).do("fill").begin("mix")
    file = donor.folder / "agent.toml"
    good, before = file.read_text(), donor.status()
    for line in [
        "no_such_setting = 1",
        'park_limit = "much"',
        "volume_limit = -1",
        'protection = "0+9"',
        'metrics = "nowhere"',
        "lease_seconds = [1]",
        'disk_limit = "1G',
    ]:
        file.write_text(f"{good}{line}\n")
        number = good.count("\n") + 1
        new = subprocess.run(
            [SPILLWAY, "agent", "--config", file], capture_output=True, text=True, timeout=30
        )
        for what, answer in ("a new agent", new), ("reload", donor.command("reload")):
            named = bool(re.search(rf"(:|line ){number}\b", answer.stderr))
            got = [bool(answer.returncode), named]
            rig.saw("M8", f"{what} fails on `{line}`, and names it", got, "==", [True, True])
        for key in "peers", "secrets", "offer_bytes":
            rig.saw("M8", f"{key} after `{line}`", donor.status()[key], "==", before[key])


def goes_on_without(rig, source, stop):
    """The list of peers must stand when its source stops, also across a restart of the agent."""
    home, count = rig.hosts[0], len(rig.hosts)
    rig.saw(
        "M9",
        f"{source} gives the peers",
        until(lambda: home.status()["peers"] == count, 30),
        "==",
        True,
    )
    Device(rig, 8 * M).do("fill").begin("mix")
    rig.log("fault", kind=f"no {source}")
    stop()
    for when in "is down", "is down and the agent has restarted":
        sleep(3)
        rig.saw("M9", f"peers while {source} {when}", home.status()["peers"], "==", count)
        late = Device(rig, 4 * M).do("fill")
        rig.saw("M9", f"disk_bytes while {source} {when}", late.figures()["disk_bytes"], "==", 0)
        home.restart()
    rig.holders(rig.borrowers[0])[0].restart(empty_disk=True)
    rig.settle()
    rig.finish()


def no_membership(rig):
    """The peers come from DNS, and then from Serf. Each goes down."""
    rig.trying("M9")
    names = rig.scratch / "hosts"
    rig.cluster([0, 1, 2, 3])
    names.write_text("".join(f"{host.ip} peers.test\n" for host in rig.hosts))
    shell("mount", "--bind", names, "/etc/hosts")
    os.environ["RESOLV_MULTI"] = "on"
    for host in rig.hosts:
        host.reconfigure("", dns="peers.test:7460", dns_interval_seconds=1)
        host.restart()
    goes_on_without(rig, "DNS", lambda: names.write_text(""))

    home, _ = rig.cluster([0, 1, 2, 3])
    serfs = []
    for host in rig.hosts:
        settings = {
            "node_name": host.name,
            "bind": f"{host.ip}:7946",
            "rpc_addr": f"{host.ip}:7373",
            "tags": {"rack": host.rack},
            "retry_join": [f"{home.ip}:7946"],
            "retry_interval": "1s",
        }
        (host.folder / "serf.json").write_text(json.dumps(settings))
        command = ["serf", "agent", "-config-file", host.folder / "serf.json"]
        serfs.append(rig.spawn("serf", *command, stdout=subprocess.DEVNULL))
        host.reconfigure("", serf=settings["rpc_addr"])
        host.restart()
    goes_on_without(rig, "Serf", lambda: together(subprocess.Popen.kill, serfs))


def tools(rig):
    """`top` and the metrics are held against the status, also for a host that is on no list."""
    metrics = {i: {"metrics": f"127.1.0.{i + 1}:7461"} for i in range(4)}
    home, donors = rig.cluster([0, 1, 2, 3], special=metrics, disk_limit=0)
    for host in donors:
        host.reconfigure(", ".join(f'{{address = "{h.ip}:7460"}}' for h in donors))
        host.command("reload")
    donors[2].lend(0)
    disk = Device(rig, 16 * M).do("fill")
    sleep(3)  # Until what it has leased ahead is back.
    for host in donors:
        page = urllib.request.urlopen(f"http://{host.ip}:7461/metrics", timeout=10).read().decode()
        shown = float(re.search(r"^spillway_donor_lent_bytes\S* (\S+)", page, re.M)[1])
        rig.saw("M10", "lent_bytes in the metrics", shown, "==", host.status()["lent_bytes"])
    top = lambda host: host.command("top", "--cluster", "--once").stdout
    is_whole = lambda host: "repair   0 B degraded" in top(host)
    rig.saw("M10", "top shows what is stored", "borrowed 16.0 MiB" in top(home), "==", True)
    rig.saw("M10", "top shows a whole cluster as whole", is_whole(home), "==", True)
    with donors[0].paused():
        rig.saw("M10", "top misses a paused host", "3 of 4 hosts answer" in top(home), "==", True)
        for host in home, donors[1]:
            rig.saw("M10", f"top on {host.name} shows all whole", is_whole(host), "==", False)
    with disk.paused():
        rig.saw("M10", "top shows a paused borrower as whole", is_whole(donors[1]), "==", False)
    rig.settle()
    folder = rig.scratch / "cluster"
    shell(SPILLWAY, "cluster", "up", "--dir", folder, "--hosts", 3, "--racks", 3, "--lend", "64M")
    pids = [file.read_text().strip() for file in folder.glob("host*/agent.pid")]
    shell(SPILLWAY, "cluster", "down", "--dir", folder)

    def runs(pid):
        with contextlib.suppress(OSError):
            return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
        return False

    rig.saw("M10", "agents that outlive `cluster down`", list(map(runs, pids)), "==", [False] * 3)


@has_programs()
def attached_containers(rig):
    """`attach` pages containers through a raised limit and a restart of the agent."""
    home, _ = rig.cluster([0, 1, 2])
    first = Attached(rig, "heap", promise="G16")
    first.limit(64 * M)
    restart_own_agent(rig, 1)
    second = Attached(rig, "churn", promise="G16")
    sleep(3)
    for program in first, second:
        rig.saw("G16", "pages_out of a container", program.figures().get("pages_out"), ">", 0)
    names = [each["name"] for each in home.status()["containers"]]
    rig.saw("G16", "the containers", sorted(names), "==", sorted([first.name, second.name]))


def agent_out_of_sight(rig):
    """An agent restarts in new PID and time namespaces, beside one living borrower and one dead."""
    home, donors = rig.cluster([0, 1, 2])
    living, dead = (Device(rig, 4 * M).do("fill") for _ in range(2))
    with living.paused():
        for offset, spaces in (1000, []), (2000, []), (3000, ["--pid", "--mount-proc"]):
            home.under = ["unshare", "--kill-child", "--time", f"--boottime={offset}", *spaces]
            rig.lose([home])
            sleep(0.5)
            home.start()
            sleep(1)
    until(lambda: dead.figures().get("responsive"), 10)
    dead.die("a device is killed out of its agent's sight")
    gone = until(lambda: not dead.figures() and not rig.holders(dead), 30)
    rig.saw("B5", "a borrower that died out of sight is freed", gone, "==", True)
    together(Host.status, donors)


ALL = [
    no_master,
    placement,
    quotas,
    changed_settings,
    other_protocols,
    bad_settings,
    no_membership,
    tools,
    attached_containers,
    agent_out_of_sight,
]
