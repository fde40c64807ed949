"""Runs this machine's agent, starts it again when it ends, and notes its status every second."""

import contextlib
import json
import os
import subprocess
import time

from harness import KIB, process
from harness.cluster import to_toml

SAMPLE_SECONDS = 1
CACHED_SLOTS = 768 * KIB * os.cpu_count()  # What docs/sweep.md lets the kernel keep for nobody.


def configure(book, options):
    settings = {"host": book.directory.name, "rack": options.rack, "listen": options.listen,
                "secret_file": str(options.secret_file), "disk_directory": str(options.disk),
                "lend": options.lend, "socket": "agent.sock", "pid_file": "agent.pid",
                "engine": "swap"}
    peers = ", ".join(f'{{ address = "{address}" }}' for address in options.peers)
    lines = [to_toml(settings), *options.set, f"peers = [{peers}]\n"]
    (book.directory / "agent.toml").write_text("\n".join(lines))
    (book.directory / "agent.pid").unlink(missing_ok=True)  # It may be from before a power cut.


def unique_name(volume):
    """Every host's swap areas have the same names."""
    return f"{volume['name']}@{volume['volume_id']}"


def swap_figures(status):
    """A resident page may keep its copy in swap, so it counts as needed there."""
    areas = [each for each in status["borrowers"] if each["name"].startswith("swap-")]
    return {"servers": list({area["pid"] for area in areas if area["responsive"]}),
            "stored": sum(area["stored_bytes"] for area in areas),
            "needed": CACHED_SLOTS + sum(each["resident_bytes"] + each["swapped_bytes"]
                                         for each in status["containers"])}


def sample(book, host):
    asked = book.now()
    status = json.loads(host.command("status", "--json", timeout=SAMPLE_SECONDS * 2).stdout)
    tenants = [tenant | holding
               for tenant, holding in zip(status["tenants"], status["holdings"], strict=True)]
    book.note("status", asked=asked, lent=status["lent_bytes"], parked=status["parked_bytes"],
              dropped=status["dropped_bytes"], resident=process.resident_bytes(host.pid),
              tenants=[unique_name(tenant) for tenant in tenants if tenant["lent_bytes"]],
              volumes=[(unique_name(each), each["responsive"], each["degraded_bytes"],
                        each["lost_bytes"]) for each in status["borrowers"]],
              swap=swap_figures(status))


def serve(book, options):
    configure(book, options)
    book.note("boot", rack=options.rack, disk=str(options.disk), lend=options.lend)
    host = book.host()
    while True:
        host.restart()
        book.note("agent", resident=process.resident_bytes(host.pid))
        while process.state(host.pid):
            with contextlib.suppress(RuntimeError, OSError, subprocess.TimeoutExpired):
                sample(book, host)  # A paused agent does not answer.
            time.sleep(SAMPLE_SECONDS)
        book.note("agent ended", status=host.reap())
