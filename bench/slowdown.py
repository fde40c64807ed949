"""Slowdowns, from the results that bench.jobs records."""

import statistics


def contenders(programs):
    return list(dict.fromkeys(name for program in programs for name in program["runs"]))


def of_run(program, run):
    """Results merged from another file carry their own unconstrained time."""
    unconstrained = run.get("unconstrained_seconds", program["unconstrained_seconds"])
    return run["seconds"] / statistics.median(unconstrained)


def of_program(program, contender):
    """The median of the contender's runs; None if it has none, or if any failed."""
    runs = program["runs"].get(contender)
    if not runs or any(run["failure"] for run in runs):
        return None
    return statistics.median(of_run(program, run) for run in runs)
