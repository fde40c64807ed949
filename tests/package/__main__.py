import argparse
import re
import shutil
import subprocess
import sys
from pathlib import Path

from harness import ROOT
from harness.debian import build_release, make_upgrade, run, run_in_debian
from harness.oci import make_root

from . import __doc__ as summary

PACKAGES = ["crun", "docker.io", "iproute2", "jq", "libnbd-bin", "podman", "slurm-client", "slurmctld", "slurmd"]
GUEST = Path(__file__).with_name("guest.sh")


def furnish(root, deb):
    shutil.copy(GUEST, root / "root")
    shutil.copy(deb, root / "root/spillway.deb")
    shutil.copy(build_release()[1], root / "root/released.deb")
    make_upgrade(deb, root / "root/upgrade.deb")
    make_root(root / "root/image")


def main():
    parser = argparse.ArgumentParser(prog="python3 -m package", description=summary)
    parser.add_argument("checks", nargs="*", help="functions of guest.sh (default: all)")
    options = parser.parse_args()
    [deb] = ROOT.glob("build/deb/spillway_*.deb")
    subprocess.run(["lintian", "--allow-root", "--fail-on", "error,warning", deb], check=True)
    depends = re.findall(r"(?:^|, )([^ ,\n]+)", run("dpkg-deb", "--field", deb, "Depends"))
    return run_in_debian(PACKAGES + depends, lambda root: furnish(root, deb),
                         " ".join(["bash /root/guest.sh", *options.checks]), seconds=3600, memory="4G",
                         kernel="7.x")


sys.exit(main())
