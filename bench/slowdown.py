"""Slowdowns, from the results that bench.jobs records."""

import statistics
from collections import Counter


def contenders(programs):
    return list(dict.fromkeys(name for program in programs for name in program["runs"]))


def of_run(run):
    """Against the unconstrained run that it was paired with."""
    return run["seconds"] / run["unconstrained_seconds"]


def finished(program, contender):
    """The runs that ended with the right output."""
    return [run for run in program["runs"].get(contender, []) if not run["failure"]]


def of_program(program, contender):
    """The median of the runs that finished; None if there is none."""
    runs = finished(program, contender)
    return statistics.median(map(of_run, runs)) if runs else None


def failures(runs):
    """In words, such as "(of 3 runs, 2 OOM-killed)"; empty if there was none."""
    counts = Counter(run["failure"] for run in runs if run["failure"])
    if not counts:
        return ""
    if len(runs) == 1:
        return runs[0]["failure"]
    return f"(of {len(runs)} runs, {', '.join(f'{n} {why}' for why, n in counts.items())})"
