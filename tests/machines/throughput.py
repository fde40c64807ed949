"""How fast one machine pages while it also lends to all the others, which page too."""

import random
import re
import socket
import statistics
import time
from pathlib import Path

from harness import MIB, PAGE, process
from harness.container import Container
from harness.puppet import PUPPET, Puppet

from .logbook import read_events

LIMIT_MIB = 256
PROBES = 60
WARM_UP_SECONDS = 20


def round_trip_ms(host):
    """The median time to connect to a peer, which takes one round trip."""
    peers = re.findall(r'address = "(.*?):(\d+)"', host.config.read_text())
    times = []
    for address, port in random.choices(peers, k=PROBES):
        began = time.monotonic()
        with socket.create_connection((address, int(port)), timeout=5):
            times.append(time.monotonic() - began)
    return 1000 * statistics.median(times)


def counters(host):
    status = host.status()
    volume = {key: sum(each[key] for each in status["borrowers"])
              for key in ("pages_out", "pages_in", "hedged_reads", "rerouted_writes")}
    [server] = {each["pid"] for each in status["borrowers"]}
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return {"seconds": time.monotonic(),
            "out_mib": volume["pages_out"] * PAGE / MIB, "in_mib": volume["pages_in"] * PAGE / MIB,
            "served_mib": (status["read_bytes"] + status["written_bytes"]) / MIB,
            "hedged_reads": volume["hedged_reads"], "rerouted_writes": volume["rerouted_writes"],
            "agent_cores": process.cpu_seconds(host.pid),
            "server_cores": process.cpu_seconds(server),
            "busy_cores": (sum(ticks) - ticks[3] - ticks[4]) / 100}


def measure(book, options):
    """A program of twice its limit checks and rewrites all its memory, over and over."""
    host = book.host()
    round_trip = round_trip_ms(host)
    time.sleep(max(0, options.at - book.now()))
    with Container(host, LIMIT_MIB * MIB, [PUPPET]) as container:
        Puppet(container.process).send("pin", f"grow {2 * LIMIT_MIB}", *["check", "write"] * 1000)
        time.sleep(WARM_UP_SECONDS)
        before = counters(host)
        time.sleep(options.seconds)
        after = counters(host)
        time.sleep(WARM_UP_SECONDS / 4)  # So that a late machine is measured under the same load.
        assert container.running, container.log()
    seconds = after.pop("seconds") - before["seconds"]
    book.note("throughput", label=options.label, round_trip_ms=round_trip,
              **{key: (after[key] - before[key]) / seconds for key in after})


def tabulate(directories):
    rows = [event for directory in directories for event in read_events(directory)
            if event["kind"] == "throughput"]
    for label in dict.fromkeys(row["label"] for row in rows):
        hosts = [row for row in rows if row["label"] == label]
        moved = sorted(row["in_mib"] + row["out_mib"] for row in hosts)
        print(f"{label}: {len(hosts)} machines, {sum(moved):.0f} MiB/s in all; a machine: mean "
              f"{statistics.mean(moved):.1f}, least {moved[0]:.1f}, most {moved[-1]:.1f}")
        print("   ", ", ".join(f"{key} {statistics.mean(row[key] for row in hosts):.2f}"
                               for key in hosts[0] if key not in ("time", "kind", "label")))
