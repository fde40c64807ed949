"""The job benchmark: each program's wall time under a limit, over its time with enough memory.

Programs run on a fresh seed, and every output is checked. Needs root.
"""

import argparse
import dataclasses
import json
import os
import platform
import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import MIB, ROOT

from . import report
from .catalog import KINDS, WORKLOADS
from .contenders import Trial, run_contender
from .reference import Reference, run_reference
from .swap import RIVALS

CACHE = ROOT / "build" / "references"
OWN_CONTENDERS = ("spillway", "donor-killed")


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m bench.jobs", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("programs", nargs="*",
        help=f"any of {', '.join([*KINDS, *WORKLOADS])}; else all but held-out")
    add("--overrun", type=float, default=1.2, help="peak over limit")
    add("--repeats", type=int, default=1, help="runs of each contender, taken in turn")
    add("--rivals", default="disk,zram",
        help=f"none, or any of {','.join(RIVALS)}; the last two can hang the machine")
    add("--no-spillway", action="store_true", help="run only the rivals")
    add("--kill-donor", action="store_true", help="also run with a donor killed near the peak")
    add("--protection", help="as for `spillway run`")
    add("--delay-us", type=int, default=10, help="added to each round trip")
    add("--percent", type=int, default=100, help="size of the programs' data")
    add("--seed", type=int, help="else a fresh one, or 1 with --reuse")
    add("--patience", type=float, default=20, help="the slowdown at which a run counts as hung")
    add("--parallel", type=int, default=1, help="programs at a time: quicker and noisier")
    add("--reuse", action="store_true", help="keep unconstrained results from call to call")
    add("--json", type=Path, default=ROOT / "build" / "jobs.json", help="where every figure goes")
    add("--plot", type=Path, help="a PNG or SVG file to draw")
    options = parser.parse_args()

    options.seed = options.seed or (1 if options.reuse else random.randrange(1, 10**6))
    rivals = [] if options.rivals == "none" else options.rivals.split(",")
    if unknown := set(options.programs) - {*KINDS, *WORKLOADS} | set(rivals) - set(RIVALS):
        parser.error(f"unknown: {', '.join(unknown)}")
    if rivals and options.parallel > 1:
        parser.error("swap is machine-wide, so --parallel needs --rivals none")
    options.contenders = (["spillway"] * (not options.no_spillway)
                          + ["donor-killed"] * options.kill_donor + rivals)
    return options


def reference_for(workload, options):
    cached = CACHE / f"{workload.name}-{options.seed}-{options.percent}.json"
    if options.reuse and cached.exists():
        return Reference(**json.loads(cached.read_text()))
    reference = run_reference(workload.command(options.seed, options.percent))
    if options.reuse:
        CACHE.mkdir(parents=True, exist_ok=True)
        cached.write_text(json.dumps(dataclasses.asdict(reference)))
    return reference


def measure(workload, options):
    run_reference(workload.command(options.seed, 1))  # Brings its files into the page cache.
    reference = reference_for(workload, options)
    trial = Trial(workload.command(options.seed, options.percent), reference,
                  reference.limit(options.overrun), options.patience * reference.seconds,
                  options.delay_us, options.protection)
    result = {"name": workload.name, "kind": workload.kind, "peak_bytes": reference.peak_bytes,
              "limit_bytes": trial.limit, "share_above_limit": reference.share_above(trial.limit),
              "unconstrained_seconds": [reference.seconds],
              "runs": {contender: [] for contender in options.contenders}}
    for repeat in range(options.repeats):
        if repeat > 0 and not options.reuse:
            result["unconstrained_seconds"].append(run_reference(trial.command).seconds)
        for contender, runs in result["runs"].items():
            runs.append(run_contender(contender, trial))
            print_progress(result, contender, runs[-1])
    return result


def print_progress(result, contender, run):
    print(f"{result['name']}, {result['peak_bytes'] // MIB} MiB in {result['limit_bytes'] // MIB}, "
          f"{contender}: {run['seconds']:.1f} s against {result['unconstrained_seconds'][-1]:.1f} s "
          f"{run['failure'] or ''}", file=sys.stderr)
    if "output" in run:
        print(f"it printed {run['output']!r}, not {run['expected_output']!r}", file=sys.stderr)
    if run["failure"]:
        print(run.get("log", ""), end="", file=sys.stderr)


def main():
    options = parse_options()
    wanted = set(options.programs) or set(KINDS) - {"held-out"}
    workloads = [w for w in WORKLOADS.values() if wanted & {w.name, w.kind}]
    # One at a time stays on the main thread, so that Ctrl-C turns swap off and stops the cluster.
    with ThreadPoolExecutor(options.parallel) as pool:
        each = pool.map if options.parallel > 1 else map
        programs = list(each(lambda workload: measure(workload, options), workloads))

    shown = ("overrun", "seed", "percent", "delay_us", "protection", "parallel", "reuse")
    settings = {name: getattr(options, name) for name in shown if getattr(options, name)}
    results = {"settings": settings | {"kernel": platform.release(), "cores": os.cpu_count()},
               "programs": programs}
    options.json.write_text(json.dumps(results, indent=1))
    report.show(results, options.plot)
    return any(run["failure"] for program in programs for name in OWN_CONTENDERS
               for run in program["runs"].get(name, []))


if __name__ == "__main__":
    sys.exit(main())
