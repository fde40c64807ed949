"""What every scenario ends with."""

import math
import time

from harness.program import CRASH

REPAIR_PATIENCE_SECONDS = 45


def read_back(cluster, load):
    """Reads every page of every volume, and returns what went wrong since the load began."""
    load.resume()
    load.verify()
    return {"wrong_pages": load.wrong_pages, "lost_pages": load.lost_pages,
            "crashes": len(CRASH.findall(cluster.logs() + load.log()))}


def watch_repair(load, at_least_seconds):
    """Returns the seconds until nothing was degraded any more, and the reads' latencies till then.

    It watches for a while regardless, because a silent donor takes time to be noticed.
    """
    start = time.monotonic()
    reads, whole_after, reads_until_whole, was_degraded = [], 0, 0, True
    while (elapsed := time.monotonic() - start) < REPAIR_PATIENCE_SECONDS:
        time.sleep(0.2)
        report = load.report()
        reads += report["reads_us"]
        if was_degraded:
            whole_after, reads_until_whole = time.monotonic() - start, len(reads)
        was_degraded = report["degraded_bytes"] > 0
        if load.lost_pages > 0:
            return math.inf, reads
        if not was_degraded and elapsed > at_least_seconds:
            break
    return whole_after, reads[:reads_until_whole]
