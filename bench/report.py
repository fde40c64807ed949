"""Prints the tables, and draws the plot, for results that bench.jobs has saved."""

import argparse
import json
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from harness import GIB

from . import slowdown
from .catalog import KINDS
from .contenders import CUT_OFF, TUNED_HOST
from .table import print_table


def _nulls_as_nan(value):
    if isinstance(value, dict):
        return {key: _nulls_as_nan(each) for key, each in value.items()}
    return math.nan if value is None else value


@dataclass
class Figure:
    """A column of the table of paging."""
    heading: str
    layout: str
    compute: Callable
    adds_up: bool = False

    def of_run(self, run):
        """Not a number where the figure cannot be known."""
        return self.compute(_nulls_as_nan(run))

    def show(self, value):
        return "-" if math.isnan(value) else format(value, self.layout)

    def of_program(self, program, contender):
        return statistics.median(map(self.of_run, slowdown.finished(program, contender)))


def _gib(heading, key):
    return Figure(heading, ".2f", lambda run: run[key] / GIB, adds_up=True)


def _cpu_share(heading, key):
    """Of the job's CPU time when unconstrained: under a limit, its spinning would flatter us."""
    return Figure(heading, ".0%", lambda run: run[key] / run["unconstrained_cpu_seconds"])


SLOWDOWN = Figure("slowdown", ".2f", slowdown.of_run)
PAGED_IN = _gib("GiB in", "paged_in_bytes")
DONOR_DISKS = _gib("donors' disks", "donor_disk_bytes")
PAGER_CPU = _cpu_share("CPU agent+server", "pager_cpu_seconds")
FIGURES = [
    SLOWDOWN, PAGER_CPU, _cpu_share("donors", "donor_cpu_seconds"),
    _cpu_share("job", "job_cpu_seconds"),
    Figure("overrun", ".2f", lambda run: run["peak_total_bytes"] / run["limit_bytes"]),
    PAGED_IN, _gib("out", "paged_out_bytes"), DONOR_DISKS,
    Figure("faults", ".0f", lambda run: run["faults"], adds_up=True),
]


def _outcome(run):
    ratio = f"{slowdown.of_run(run):.2f}"
    return {None: ratio, CUT_OFF: f"{CUT_OFF} at {ratio}"}.get(run["failure"], run["failure"])


def one_line(program, contender, run):
    """All the main figures of a run."""
    line = (f"{program['name']} {contender}: {_outcome(run)} "
            f"({run['seconds']:.1f}/{run['unconstrained_seconds']:.1f} s, "
            f"{program['peak_bytes'] / GIB:.2f} in {program['limit_bytes'] / GIB:.2f} GiB)")
    if "faults" not in run:
        return line
    return " ".join([line, *(f"{figure.heading} {figure.show(figure.of_run(run))}"
                             for figure in FIGURES[1:])])


def _by_kind(programs):
    groups = {kind: [program for program in programs if program["kind"] == kind] for kind in KINDS}
    return {kind: group for kind, group in groups.items() if group}


def _geomean(values):
    return statistics.geometric_mean(values) if all(values) else 0


def _paged(programs, contender):
    """Those that the contender finished under Spillway."""
    return [program for program in programs
            if any("faults" in run for run in slowdown.finished(program, contender))]


def _paging_rows(kind, programs, contender):
    columns = [(figure, [figure.of_program(program, contender) for program in programs])
               for figure in FIGURES]
    for row, program in enumerate(programs):
        yield [program["name"], *(each.show(values[row]) for each, values in columns)]
    if len(programs) > 1:
        for name, summary in (("geomean", _geomean), ("worst", max)):
            yield [f"{kind}: {name}",
                   *(each.show(summary(values)) for each, values in columns)]
        yield [f"{kind}: sum",
               *(each.show(sum(values)) * each.adds_up for each, values in columns)]


def _print_paging(programs, contender):
    rows = [row for kind, group in _by_kind(_paged(programs, contender)).items()
            for row in _paging_rows(kind, group, contender)]
    if rows:
        print_table([contender, *(figure.heading for figure in FIGURES)], rows)


def _print_comparison(programs, other):
    """Over the programs that both finished. Bytes are compared as sums, the rest as geomeans."""
    figures = (SLOWDOWN, PAGER_CPU, PAGED_IN, DONOR_DISKS)

    def ratio(figure, group):
        summary = sum if figure.adds_up else _geomean
        ours, theirs = (summary([figure.of_program(program, name) for program in group])
                        for name in ("spillway", other))
        return f"{ours / theirs:.2f}" if theirs else ""

    shared = _paged(_paged(programs, "spillway"), other)
    groups = {program["name"]: [program] for program in shared}
    groups |= {f"{kind}: all": group for kind, group in _by_kind(shared).items() if len(group) > 1}
    if groups:
        print_table([f"spillway / {other}", *(figure.heading for figure in figures)],
                    [[name, *(ratio(figure, group) for figure in figures)]
                     for name, group in groups.items()])


def _summary(programs, contender):
    entered = [program for program in programs if program["runs"].get(contender)]
    values = [value for program in entered if (value := slowdown.of_program(program, contender))]
    words = [f"{statistics.geometric_mean(values):.2f} / {max(values):.2f}"] if values else []
    if values and len(values) < len(programs):
        words.append(f"over {len(values)} of {len(programs)}")
    runs = [run for program in entered for run in program["runs"][contender]]
    return " ".join([*words, slowdown.failures(runs)]).strip()


def _print_slowdowns(programs):
    def unconstrained(program):
        times = [run["unconstrained_seconds"] for runs in program["runs"].values() for run in runs]
        return " to ".join(dict.fromkeys(f"{pick(times):.1f}" for pick in (min, max)))

    names = slowdown.contenders(programs)
    print_table(
        ["slowdown of each run", "peak GiB", "time above limit", "unconstrained s", *names],
        [[program["name"], f"{program['peak_bytes'] / GIB:.2f}",
          f"{program['share_above_limit']:.0%}", unconstrained(program),
          *(", ".join(map(_outcome, program["runs"].get(name, []))) for name in names)]
         for program in programs])
    print_table(["geomean / worst", *names],
                [[kind, *(_summary(group, name) for name in names)]
                 for kind, group in _by_kind(programs).items()])


def _print_against_tuned_host(programs):
    """What huge pages give a job that has enough memory is no gain of paging's."""
    def figures(program):
        peak = statistics.median(run["peak_bytes"] for run in program["runs"][TUNED_HOST])
        ours, tuned = (slowdown.of_program(program, name) for name in ("spillway", TUNED_HOST))
        return ours, ours / tuned, peak / program["peak_bytes"]

    rows = {program["name"]: figures(program) for program in _paged(programs, "spillway")
            if slowdown.finished(program, TUNED_HOST)}
    if rows:
        rows["geomean"] = [_geomean(column) for column in zip(*rows.values())]
        print_table(["spillway over enough memory", "without huge pages", "with them",
                     "their peak over the other's"],
                    [[name, *(f"{value:.2f}" for value in row)] for name, row in rows.items()])


def show(results, plot_path=None):
    programs = results["programs"]
    names = slowdown.contenders(programs)
    print("\n" + ", ".join(f"{name} {value}" for name, value in results["settings"].items()))
    for name in names:
        _print_paging(programs, name)
    for name in names:
        if name != "spillway":
            _print_comparison(programs, name)
    _print_slowdowns(programs)
    _print_against_tuned_host(programs)
    print("\nA program's figure is the median of its runs that finished. CPU times are shares of"
          "\nthe job's own when unconstrained.")
    if {"disk", "own-spill"} & set(names):
        print("A virtual machine's disk is often cached by its host, which flatters what uses it.")
    if plot_path:
        from .plot import draw  # Only a plot needs matplotlib.
        draw(results, plot_path)


def _merge(results, other, spillway_label):
    programs = {program["name"]: program for program in results["programs"]}
    for source in other["programs"]:
        if source["name"] in programs:
            for name, runs in source["runs"].items():
                label = spillway_label if name == "spillway" else name
                programs[source["name"]]["runs"].setdefault(label, []).extend(runs)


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
