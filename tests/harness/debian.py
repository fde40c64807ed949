"""Whole Debian systems, with systemd, for guests under qemu."""

import hashlib
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from .kernels import ARCHIVE, Kernel
from .program import ROOT
from .vm import make_initrd, boot

RELEASE = "2642cefe"  # The commit that users upgrade from.
GUEST_PACKAGES = ["apparmor", "dbus", "kmod", "procps", "systemd-sysv", "udev"]
UNIT = """\
[Unit]
After=multi-user.target
[Service]
ExecStart=bash -c 'uname -r; {command}; echo script ended with status $$?'
ExecStopPost=systemctl reboot --force --force
StandardOutput=tty
TTYPath=/dev/ttyS0
"""


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def fetch_debian(packages, suite="bookworm"):
    """A tar archive of a root file system with these packages. It is kept."""
    names = ",".join(packages)
    archive = ROOT / f"build/vm/{suite}-{hashlib.sha256(names.encode()).hexdigest()[:8]}.tar"
    if not archive.exists():
        archive.parent.mkdir(exist_ok=True)
        sources = [path for pattern in ("sources.list", "sources.list.d/debian.sources")
                   for path in Path("/etc/apt").glob(pattern)] if suite == "bookworm" else [ARCHIVE.format(suite)]
        partial = archive.with_name(f"partial-{os.getpid()}.tar")
        run("mmdebstrap", "--variant=apt", f"--include={names}", suite, partial, *sources)
        partial.rename(archive)
    return archive


def build_release():
    """Returns the source tree of RELEASE and its package. Both are kept."""
    tree = ROOT / "build/vm" / RELEASE
    if not any(tree.glob("build/deb/spillway_*.deb")):
        tree.mkdir(parents=True, exist_ok=True)
        subprocess.run(["tar", "--extract", "--directory", tree], check=True,
                       input=subprocess.check_output(["git", "archive", RELEASE], cwd=ROOT))
        run(tree / "scripts/build-package")
    return tree, next(tree.glob("build/deb/spillway_*.deb"))


def make_upgrade(deb, target):
    """The same package under a later version."""
    with tempfile.TemporaryDirectory() as folder:
        tree = Path(folder, "tree")
        run("dpkg-deb", "--raw-extract", deb, tree)
        control = tree / "DEBIAN/control"
        control.write_text(re.sub(r"(?m)^(Version: .*)", r"\1+next", control.read_text()))
        run("dpkg-deb", "--build", tree, target)


def run_in_debian(packages, furnish, command, seconds, memory, kernel="6.12", kernel_options="", suite="bookworm"):
    """Boots a system with these packages, and returns the exit status of the shell command.

    `furnish` is first called with the path of its root file system.
    """
    with tempfile.TemporaryDirectory(prefix="spillway-vm-", dir="/var/tmp") as folder:
        root, disk = Path(folder, "root"), Path(folder, "disk")
        root.mkdir()
        run("tar", "--extract", "--file", fetch_debian(GUEST_PACKAGES + packages, suite), "--directory", root)
        chosen = Kernel(kernel)
        shutil.copytree(chosen.folder / "lib/modules", root / "lib/modules", symlinks=True, dirs_exist_ok=True)
        (root / "init").symlink_to("sbin/init")
        furnish(root)
        units = root / "etc/systemd/system"
        (units / "checks.service").write_text(UNIT.format(command=command))
        (units / "multi-user.target.wants/checks.service").symlink_to("../checks.service")
        (units / "serial-getty@ttyS0.service").symlink_to("/dev/null")
        run("mke2fs", "-q", "-t", "ext4", "-O", "^has_journal", "-d", root, disk, "16G")
        return boot(chosen.image, disk, "/init", seconds, memory, kernel_options, initrd=make_initrd(chosen, Path(folder)))
