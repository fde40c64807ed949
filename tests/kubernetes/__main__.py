import argparse
import shutil
import sys
from pathlib import Path

from harness import ROOT
from harness.debian import run_in_debian
from harness.puppet import PROGRAMS

from . import __doc__ as summary
from .images import export_images
from .programs import build_kubernetes

PACKAGES = ["containerd", "containernetworking-plugins", "dnsmasq-base", "etcd-server", "iproute2",
            "iptables", "openssl", "python3", "python3-yaml"]


def furnish(root, deb):
    shutil.copytree(build_kubernetes(), root / "usr/local/bin", dirs_exist_ok=True)
    shutil.copytree(Path(__file__).with_name("guest"), root / "root/guest")
    shutil.copy(ROOT / "deploy/kubernetes/spillway.yaml", root / "root")
    shutil.copy(ROOT / "docs/kubernetes.md", root / "root")
    shutil.copy(PROGRAMS / "count_faults", root / "usr/local/bin")
    export_images(deb, root / "root/images")


def main():
    parser = argparse.ArgumentParser(prog="python3 -m kubernetes", description=summary)
    parser.add_argument("--cgroup-driver", choices=["systemd", "cgroupfs"], default="systemd")
    parser.add_argument("checks", nargs="*", help="functions of guest/checks.py (default: all)")
    options = parser.parse_args()
    [deb] = ROOT.glob("build/deb/spillway_*.deb")
    command = ["cd /root; python3 -u guest/checks.py", options.cgroup_driver, *options.checks]
    return run_in_debian(PACKAGES, lambda root: furnish(root, deb), " ".join(command),
                         seconds=3600, memory="6G")


sys.exit(main())
