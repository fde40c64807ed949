"""Other builds of Spillway, to time in turn with this one."""

import subprocess
import sys
from pathlib import Path

from harness import ROOT

COMMITS = ROOT / "build" / "commits"


def _build_commit(revision):
    git = ["git", "-C", ROOT]
    found = subprocess.run([*git, "rev-parse", "--quiet", "--verify", f"{revision}^{{commit}}"],
                           stdout=subprocess.PIPE, text=True)
    if found.returncode != 0:
        sys.exit(f"{revision} is not a program, a build directory or a commit")
    source = COMMITS / found.stdout.strip()
    program = source / "build" / "spillway"
    if not program.exists():
        source.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output([*git, "archive", source.name])
        subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
        subprocess.run(["make", "-C", source], stdout=sys.stderr, check=True)
    return program


def named_build(option):
    """Takes [NAME=]BUILD, and gives a name and a `spillway` program.

    BUILD is such a program, a build directory, or a commit, which is built the first time.
    """
    name, _, build = option.rpartition("=")
    paths = [path.resolve() for path in (Path(build), Path(build, "spillway")) if path.is_file()]
    return name or build, paths[0] if paths else _build_commit(build)
