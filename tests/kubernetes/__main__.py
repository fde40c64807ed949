import argparse
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import ROOT
from harness.debian import run, run_in_debian
from harness.kernels import ARCHIVE, consult_archive
from harness.puppet import PROGRAMS

from . import __doc__ as summary
from .images import install_images

VERSION = "1.34.3"
PROGRAMS_OF_KUBERNETES = ["kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "kubelet"]
SUITE = "trixie"
RUNTIME_SUITE = "forky"  # The first of Debian's with containerd 2.
PACKAGES = ["containerd", "containernetworking-plugins", "dnsmasq-base", "etcd-server", "iproute2",
            "iptables", "openssl", "python3", "python3-yaml", "runc"]


def fetch_kubernetes():
    """Returns the folder with conda-forge's build of the programs. It is kept."""
    folder = ROOT / f"build/vm/kubernetes-{VERSION}"
    if not (folder / "bin/kubelet").exists():
        if not shutil.which("micromamba"):
            sys.exit("Kubernetes comes from conda-forge, so this test needs micromamba")
        run("micromamba", "create", "--yes", "--prefix", folder, "--channel", "conda-forge",
            f"kubernetes-server={VERSION}", f"kubernetes-client={VERSION}")
    return folder / "bin"


def upgrade_runtime(root):
    with tempfile.TemporaryDirectory() as folder:
        apt = consult_archive(ARCHIVE.format(RUNTIME_SUITE), Path(folder))
        run("apt-get", *apt, "download", "-qq", f"containerd/{RUNTIME_SUITE}", f"runc/{RUNTIME_SUITE}", cwd=folder)
        for package in Path(folder).glob("*.deb"):
            subprocess.run(["tar", "--extract", "--keep-directory-symlink", "--directory", root], check=True,
                           input=subprocess.check_output(["dpkg-deb", "--fsys-tarfile", package]))


def furnish(root, deb):
    upgrade_runtime(root)
    for program in (*(fetch_kubernetes() / name for name in PROGRAMS_OF_KUBERNETES), PROGRAMS / "count_faults"):
        shutil.copy(program, root / "usr/local/bin")
    shutil.copytree(Path(__file__).with_name("guest"), root / "root/guest")
    for file in (*ROOT.glob("deploy/kubernetes/*.yaml"), ROOT / "docs/kubernetes.md"):
        shutil.copy(file, root / "root")
    # Idle Go programs cost much under emulation.
    with (root / "etc/systemd/system.conf").open("a") as settings:
        print("[Manager]\nDefaultEnvironment=GOMAXPROCS=2 GOGC=300", file=settings)
    with (root / "etc/default/etcd").open("a") as settings:
        print("ETCD_HEARTBEAT_INTERVAL=1000\nETCD_ELECTION_TIMEOUT=5000\nETCD_UNSAFE_NO_FSYNC=true", file=settings)
    install_images(deb, root)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m kubernetes", description=summary)
    parser.add_argument("--cgroup-driver", choices=["systemd", "cgroupfs"], default="systemd")
    parser.add_argument("checks", nargs="*", help="functions of guest/checks.py (default: all)")
    options = parser.parse_args()
    [deb] = ROOT.glob("build/deb/spillway_*.deb")
    command = ["cd /root; python3 -u guest/checks.py", options.cgroup_driver, *options.checks]
    return run_in_debian(PACKAGES, lambda root: furnish(root, deb), " ".join(command),
                         seconds=3600, memory="6G", suite=SUITE)


sys.exit(main())
