"""The job benchmark: each program's wall time under a limit, over its time with enough memory.

Each run under a limit is paired with an unconstrained one just before it. Programs run on a fresh
seed, and every output is checked. SPILLWAY_BUILD names another build directory. Needs root.
"""

import argparse
import dataclasses
import json
import os
import platform
import random
import shlex
import sys
import tomllib
from functools import partial
from pathlib import Path

from harness import ROOT

from . import report
from .builds import named_build
from .catalog import DEFAULT_KINDS, KINDS, PROGRAMS
from .contenders import (TUNED_HOST, Trial, on_cores, run_on_tuned_host, run_own_spilling,
                         run_spillway, run_swap, run_with_local_loan)
from .reference import Reference, run_reference
from .swap import RIVALS

CACHE = ROOT / "build" / "references"
OWN_CONTENDERS = ("spillway", "donor-killed", "local-loan")
OWN_SPILL = "own-spill"


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m bench.jobs", description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("programs", nargs="*", default=DEFAULT_KINDS,
        help=f"any of {', '.join([*KINDS, *PROGRAMS])}")
    add("--overrun", type=float, default=1.2, help="peak over limit")
    add("--repeats", type=int, default=1, help="runs of each contender, taken in turn")
    add("--against", type=named_build, action="append", default=[], metavar="[NAME=]BUILD",
        help="also time this program, build directory or commit")
    add("--rivals", default="none",
        help=f"any of {','.join([OWN_SPILL, *RIVALS])}; all but the first turn swap on for the "
             "whole machine, and the last two can hang it")
    add("--own-spill-share", type=float, default=0.8,
        help="how much of the limit an engine that spills by itself is told to use")
    add("--no-spillway", action="store_true", help="run only the others")
    add("--kill-donor", action="store_true", help="also run with a donor killed near the peak")
    add("--local-loan", action="store_true", help="also run on a host with `lend_locally` set")
    add("--confine", action="store_true",
        help="give the job as many cores as it has threads; the agents get the rest")
    add("--link-gbit", type=float, help="model each host's link at this many Gbit/s")
    add("--delay-us", type=int, default=10, help="added to each round trip")
    add("--protection", help="as for `spillway run`")
    add("--run-options", type=shlex.split, default=[], help="more for `spillway run`")
    add("--set", type=tomllib.loads, default={}, metavar="TOML", help="more for every agent.toml")
    add("--percent", type=int, default=100, help="size of the programs' data")
    add("--seed", type=int, help="else a fresh one, or 1 with --reuse")
    add("--patience", type=float, default=20, help="the slowdown at which a run is cut off")
    add("--reuse", action="store_true",
        help="pair with an unconstrained run kept from an earlier call: quicker and noisier")
    add("--json", type=Path, default=ROOT / "build" / "jobs.json", help="where every figure goes")
    add("--plot", type=Path, help="a PNG or SVG file to draw")
    options = parser.parse_args()

    options.seed = options.seed or (1 if options.reuse else random.randrange(1, 10**6))
    options.rivals = [] if options.rivals == "none" else options.rivals.split(",")
    if unknown := (set(options.programs) - {*KINDS, *PROGRAMS}
                   | set(options.rivals) - {OWN_SPILL, *RIVALS}):
        parser.error(f"unknown: {', '.join(unknown)}")
    options.workloads = [workload for workload in PROGRAMS.values()
                         if {workload.name, workload.kind} & set(options.programs)]
    most_threads = max(workload.threads for workload in options.workloads)
    if options.confine and most_threads >= len(os.sched_getaffinity(0)):
        parser.error(f"--confine needs more than {most_threads} cores")
    return options


def contenders_for(workload, options):
    """Maps each name to a function that runs a trial."""
    contenders = {} if options.no_spillway else {"spillway": run_spillway}
    if contenders and options.set.get("huge_page_size") and not options.reuse:
        contenders[TUNED_HOST] = run_on_tuned_host
    for name, program in options.against:
        contenders[name] = partial(run_spillway, program=program)
    if options.kill_donor:
        contenders["donor-killed"] = partial(run_spillway, kill_donor=True)
    if options.local_loan:
        contenders["local-loan"] = run_with_local_loan
    for rival in options.rivals:
        if rival != OWN_SPILL:
            contenders[rival] = partial(run_swap, rival=rival)
        elif workload.spills_by_itself:
            contenders[rival] = partial(run_own_spilling, share=options.own_spill_share)
    return contenders


def run_unconstrained(workload, options, cores):
    key = (workload.name, workload.version(), options.seed, options.percent,
           len(cores or os.sched_getaffinity(0)))
    cached = CACHE / f"{'-'.join(map(str, key))}.json"
    if options.reuse and cached.exists():
        return Reference(**json.loads(cached.read_text()))
    reference = run_reference([*on_cores(cores), *workload.command(options.seed, options.percent)])
    if options.reuse:
        CACHE.mkdir(parents=True, exist_ok=True)
        cached.write_text(json.dumps(dataclasses.asdict(reference)))
    return reference


def plan_trial(workload, options):
    """The first unconstrained run sets the limit, and the output that all others must have."""
    cores = sorted(os.sched_getaffinity(0))[:workload.threads] if options.confine else ()
    run_reference(workload.command(options.seed, 1))  # Brings its files into the page cache.
    reference = run_unconstrained(workload, options, cores)
    link = {"host_link": int(options.link_gbit * 1e9 / 8)} if options.link_gbit else {}
    return Trial(workload.command(options.seed, options.percent), reference,
                 reference.limit(options.overrun), options.patience * reference.seconds,
                 options.delay_us, options.protection, options.run_options, link | options.set,
                 cores)


def measure(workload, options):
    contenders = contenders_for(workload, options)
    if not contenders:
        return None
    trial = plan_trial(workload, options)
    result = {"name": workload.name, "kind": workload.kind,
              "peak_bytes": trial.reference.peak_bytes, "limit_bytes": trial.limit,
              "share_above_limit": trial.reference.share_above(trial.limit),
              "runs": {name: [] for name in contenders}}
    turns = [name for repeat in range(options.repeats)
             for name in (reversed(contenders) if repeat % 2 else contenders)]
    for turn, name in enumerate(turns):
        partner = run_unconstrained(workload, options, trial.cores) if turn else trial.reference
        if partner.output != trial.reference.output:
            raise RuntimeError(f"{workload.name}'s output varies even with enough memory")
        run = contenders[name](trial) | {"unconstrained_seconds": partner.seconds,
                                         "unconstrained_cpu_seconds": partner.cpu_seconds}
        result["runs"][name].append(run)
        print_progress(result, name, run)
    return result


def print_progress(result, contender, run):
    print(report.one_line(result, contender, run), file=sys.stderr)
    if "output" in run:
        print(f"it printed {run['output']!r}, not {run['expected_output']!r}", file=sys.stderr)
    if run["failure"]:
        print(run.get("log", ""), end="", file=sys.stderr)


def main():
    options = parse_options()
    shown = ("overrun", "seed", "percent", "delay_us", "link_gbit", "confine",
             "protection", "run_options", "set", "reuse")
    settings = {name: getattr(options, name) for name in shown if getattr(options, name)}
    settings |= {"kernel": platform.release(), "cores": len(os.sched_getaffinity(0))}
    results = {"settings": settings, "programs": []}
    options.json.parent.mkdir(parents=True, exist_ok=True)
    for program in filter(None, map(partial(measure, options=options), options.workloads)):
        results["programs"].append(program)
        options.json.write_text(json.dumps(results, indent=1))
    if not results["programs"]:
        return "none of these contenders can run these programs"
    report.show(results, options.plot)
    return any(run["failure"] for program in results["programs"] for name in OWN_CONTENDERS
               for run in program["runs"].get(name, []))


if __name__ == "__main__":
    sys.exit(main())
