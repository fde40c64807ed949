"""Prints the tables, and draws the plot, for results that bench.jobs has saved."""

import argparse
import json
import statistics
from pathlib import Path

from harness import MIB

from . import slowdown
from .catalog import KINDS
from .table import print_table


def _all_runs(program, contender):
    return " ".join(run["failure"] or f"{slowdown.of_run(program, run):.2f}"
                    for run in program["runs"].get(contender, []))


def _summary(programs, contender):
    slowdowns = [slowdown.of_program(program, contender) for program in programs]
    finished = [value for value in slowdowns if value]
    missing = len(slowdowns) - len(finished)
    if not finished:
        return "none finished"
    return (f"{statistics.geometric_mean(finished):.2f} / {max(finished):.2f}"
            + (f" (without {missing})" if missing else ""))


def _print_slowdowns(programs):
    names = slowdown.contenders(programs)
    print_table(
        ["program", "peak MiB", "time above limit", "unconstrained s", *names],
        [[program["name"], program["peak_bytes"] // MIB, f"{program['share_above_limit']:.0%}",
          " ".join(f"{seconds:.1f}" for seconds in program["unconstrained_seconds"]),
          *(_all_runs(program, name) for name in names)] for program in programs])
    groups = {kind: [program for program in programs if program["kind"] == kind] for kind in KINDS}
    print_table(["geomean / worst", *names],
                [[kind, *(_summary(group, name) for name in names)]
                 for kind, group in (groups | {"all": programs}).items() if group])


def _print_paging(programs):
    percentiles = ("p50", "p99", "p999", "max")
    rows = [
        [program["name"], name, run["faults"], run["first_touch_faults"],
         *(f"{run['fault_wait_us'][percentile]:.0f}" for percentile in percentiles),
         run["paged_out_bytes"] // MIB, run["paged_in_bytes"] // MIB,
         *(f"{run[f'{who}_cpu_seconds']:.1f}" for who in ("job", "pager", "donor")),
         run["pager_peak_rss_bytes"] // MIB]
        for program in programs for name, runs in program["runs"].items()
        for run in runs if "faults" in run]
    if rows:
        print_table(["program", "", "faults", "first touches", "wait µs p50", "p99", "p99.9", "max",
                     "out MiB", "in MiB", "CPU s job", "pager", "donors", "pager MiB"], rows)


def show(results, plot_path=None):
    print("\n" + ", ".join(f"{name} {value}" for name, value in results["settings"].items()))
    _print_paging(results["programs"])
    _print_slowdowns(results["programs"])
    if "disk" in slowdown.contenders(results["programs"]):
        print("\nA virtual machine's disk is often cached by its host, which flatters disk swap.")
    if plot_path:
        from .plot import draw  # Only a plot needs matplotlib.
        draw(results, plot_path)


def _merge(results, other, spillway_label):
    others = {program["name"]: program for program in other["programs"]}
    for program in results["programs"]:
        if source := others.get(program["name"]):
            own_time = {"unconstrained_seconds": source["unconstrained_seconds"]}
            for name, runs in source["runs"].items():
                label = spillway_label if name == "spillway" else name
                program["runs"].setdefault(label, []).extend(run | own_time for run in runs)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m bench.report", description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("others", type=Path, nargs="*",
                        help="more results; Spillway's runs in each are named after the file")
    parser.add_argument("--plot", type=Path)
    options = parser.parse_args()
    results = json.loads(options.results.read_text())
    for path in options.others:
        _merge(results, json.loads(path.read_text()), path.stem)
    show(results, options.plot)


if __name__ == "__main__":
    main()
