"""One machine's directory: its agent's files, and the events that all commands add to."""

import gzip
import json
import os
import time
from pathlib import Path

from harness import Host


class Logbook:
    """Times are the wall clock's as of this boot's first event, so a jump does not disturb them."""

    def __init__(self, directory):
        self.directory = directory
        directory.mkdir(parents=True, exist_ok=True)
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        epoch = directory / f"epoch-{boot}"
        if not epoch.exists():
            draft = directory / f"epoch-of-{os.getpid()}"  # Others may be reading.
            draft.write_text(str(time.time() - time.monotonic()))
            draft.rename(epoch)
        self.epoch = float(epoch.read_text())

    def now(self):
        return self.epoch + time.monotonic()

    def host(self):
        """The agent that runs now."""
        return Host(self.directory, rack=None)

    def latest(self, kind):
        return [event for event in read_events(self.directory) if event["kind"] == kind][-1]

    def note(self, kind, **details):
        line = json.dumps({"time": self.now(), "kind": kind, **details}) + "\n"
        with (self.directory / "events").open("ab", buffering=0) as events:
            events.write(line.encode())

    def keep_log(self, name, text):
        with gzip.open(self.directory / "borrowers.log.gz", "at") as log:
            log.write(f"--- {name}\n{text}")


def read_events(directory):
    """Oldest first. A power cut may have torn a line."""
    events = []
    for line in (directory / "events").read_text(errors="replace").splitlines():
        if line.startswith("{") and line.endswith("}"):
            events.append(json.loads(line))
    return sorted(events, key=lambda event: event["time"])
