"""Hooks for pytest that end a run with one line for each failure, for a reader who is shown nothing else."""

import re
from pathlib import Path

import pytest

WARNING = re.compile(r"spillway (?:warning|error|critical): (.*)")


def _pressure(resource):
    """The share of the last ten seconds in which some task waited for it."""
    path = Path("/proc/pressure", resource)
    return re.search(r"avg10=(\d+)", path.read_text())[1] + "%" if path.exists() else "unknown"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(call):
    report = (yield).get_result()
    if report.failed and call.excinfo:
        frames = [entry for entry in call.excinfo.traceback if Path(entry.path).name.startswith("test_")]
        line = f"line {frames[-1].lineno + 1}: " if frames else ""
        error = " ".join(call.excinfo.exconly(tryshort=True).split())
        report.gist = f"{line}{error[:300]}; pressure: cpu {_pressure('cpu')}, io {_pressure('io')}"


def pytest_terminal_summary(terminalreporter):
    reports = [report for group in terminalreporter.stats.values() for report in group
               if isinstance(report, pytest.TestReport)]
    for failure in reports:
        if hasattr(failure, "gist") and failure.failed:
            # Logs are printed as their clusters and devices are stopped.
            output = "".join(report.capstdout for report in reports if report.nodeid == failure.nodeid)
            warnings = WARNING.findall(output) or ["none"]
            terminalreporter.write_line(f"GIST {failure.nodeid} {failure.gist}; last warning: {warnings[-1][:120]}")
