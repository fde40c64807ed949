"""What is left of a host's records when it loses power."""

import json
import shutil

from .program import wait_until

PROMISED = 30  # Seconds, within which the slabs of the dead are free.


def held_bytes(cluster):
    return sum(status["lent_bytes"] + status["parked_bytes"]
               for status in (host.status() for host in cluster.serving()))


def await_record(host):
    def whole():
        return [path for path in (host.directory / "disk" / "enrolments").glob("*")
                if not path.suffix and len(json.loads(path.read_text())["donors"]) == 2]

    return wait_until(whole, "the record is on the disk")[0]


def cut_power(host, **changes):
    """Ends the agent, and empties its runtime folder."""
    record = await_record(host)
    host.kill()
    shutil.rmtree(host.directory / "agent.sock.enrolments")
    record.write_text(json.dumps({**json.loads(record.read_text()), **changes}))
