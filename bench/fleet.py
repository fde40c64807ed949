"""Simulates the target fleet through its storms, and prints each run's figures as JSON."""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import BUILD

STORMS = "herd calm exposure reclaim reclaim-tenth rack audit"
HUGE_PAGES = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}  # The simulator mostly waits for memory.
PROTECTIONS = ("2", "3", "4+2")
# The swap engine's volumes, and the mean rates of the benchmark's engines at 20% over their limits.
ENGINES = ["--volumes-a-host=4", "--page-out-rate=117M", "--page-in-rate=206M"]
RUNS = {
    "engines": (ENGINES, "herd paging reclaim rack audit"),
    **{f"storms-{protection}": ([f"--protection={protection}"], STORMS)
       for protection in PROTECTIONS},
    **{f"herd-and-rack-{protection}": ([f"--protection={protection}"], "herd-and-rack audit")
       for protection in PROTECTIONS},
    **{f"copysets-{protection}": ([f"--protection={protection}", "--copyset=12"], STORMS)
       for protection in PROTECTIONS},
    **{f"hosts-{hosts}": ([f"--hosts={hosts}", f"--racks={max(hosts // 40, 5)}",
                           f"--containers={hosts * 5 // 4}", "--spill=512M"], "herd calm")
       for hosts in (100, 1000, 2400, 10000)},
}


def simulate(*options, events):
    """Each event's figures, by its name."""
    output = subprocess.check_output([BUILD / "spillway_sim", "fleet", *options, "--",
                                      *events.split()], text=True,
                                     env=os.environ | HUGE_PAGES)
    return {name: figures for line in output.splitlines()
            for name, figures in json.loads(line).items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="*", help=f"all by default: {' '.join(RUNS)}")
    parser.add_argument("--jobs", type=int, default=1, help="each takes up to 10 GB")
    options = parser.parse_args()

    def run(name):
        flags, events = RUNS[name]
        print(json.dumps({name: simulate(*flags, events=events)}, indent=2), flush=True)

    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(run, options.runs or RUNS))


if __name__ == "__main__":
    main()
