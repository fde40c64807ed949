"""Runs shell commands on Debian's 6.12 kernel with cgroup v2, under qemu's software emulation.

The guest has busybox, spillway and the programs of tests/pager/programs on its PATH, and a cluster
that is already up. For example:

    python3 -m harness.vm 'spillway run --memory 32M -- hazards write_then_read 32'
"""

import argparse
import fcntl
import lzma
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from .program import ROOT, SPILLWAY
from .puppet import PROGRAMS

KERNEL_PACKAGE = "linux-image-6.12-cloud-amd64"
SECURITY_ARCHIVE = "deb http://deb.debian.org/debian-security bookworm-security main\n"
KERNEL = ROOT / "build" / "vm" / "vmlinuz"
# Those that a test can ask for, in the order of their loading.
MODULES = {"tls": ["crypto_null", "gf128mul", "ghash-generic", "gcm", "tls"],
           "socket_diagnostics": ["inet_diag", "tcp_diag"], "nbd": ["nbd"]}
MODULE_FOLDER = KERNEL.with_name("modules")
INIT = Path(__file__).with_name("vm_init.sh")
# Without RDRAND the kernel seeds its generator, and so patches itself, in the middle of a test.
PROCESSOR = "Westmere,+rdrand"
# With kernel.sched_autogroup_enabled, cores are shared out by session. All guests together would
# otherwise get no more than any one agent or pager that another test has started.
OWN_SESSION = ["setsid", "setpriv", "--pdeathsig", "KILL"]
MOST_BOOTS = 3  # Only a guest that dies before its init has begun is booted again.


def consult_archive(source, folder):
    """Returns apt's options for this line of a sources.list. The system's own lists stay as they are."""
    (folder / "sources.list").write_text(source)
    (folder / "lists").mkdir()
    options = [f"-oDir::Etc::SourceList={folder}/sources.list", "-oDir::Etc::SourceParts=/dev/null",
               f"-oDir::State::Lists={folder}/lists", f"-oDir::Cache={folder}"]
    subprocess.run(["apt-get", *options, "update", "-qq"], check=True)
    return options


def fetch_kernel():
    """Unpacks the kernel and those modules from Debian's package, once. Nothing is installed."""
    KERNEL.parent.mkdir(parents=True, exist_ok=True)
    with INIT.open() as lock, tempfile.TemporaryDirectory() as folder:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if KERNEL.exists() and (MODULE_FOLDER / "nbd.ko").exists():
            return
        known = subprocess.run(["apt-cache", "show", KERNEL_PACKAGE], capture_output=True).stdout
        apt = [] if known else consult_archive(SECURITY_ARCHIVE, Path(folder))
        depends = subprocess.check_output(["apt-cache", *apt, "depends", KERNEL_PACKAGE], text=True)
        package = re.search(r"linux-image-6\.12\.\S+", depends)[0]
        subprocess.run(["apt-get", *apt, "download", "-qq", package], cwd=folder, check=True)
        subprocess.run(["dpkg", "--extract", *Path(folder).glob("*.deb"), folder], check=True)
        MODULE_FOLDER.mkdir(exist_ok=True)
        for name in sum(MODULES.values(), []):
            for packed in Path(folder).rglob(f"{name}.ko.xz"):  # None if it is built in.
                (MODULE_FOLDER / packed.stem).write_bytes(lzma.decompress(packed.read_bytes()))
        shutil.move(*Path(folder).glob("boot/vmlinuz-*"), KERNEL)


def _install(program, root):
    """Copies a program and the libraries that it loads."""
    shutil.copy(program, root / "bin")
    listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    for library in re.findall(r"(/\S+) \(0x", listing):
        target = root / library.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        if not target.exists():
            shutil.copy(library, target)


def _make_disk(folder, script, programs, modules=()):
    root, disk = folder / "root", folder / "disk"
    for name in ("bin", "dev", "proc", "sys", "run", "tmp", "var/tmp"):
        (root / name).mkdir(parents=True)
    for program in (shutil.which("busybox"), SPILLWAY, *PROGRAMS.iterdir(), *programs):
        _install(program, root)
    (root / "modules").mkdir()
    for order, name in enumerate(modules):
        for module in MODULE_FOLDER.glob(f"{name}.ko"):
            shutil.copy(module, root / "modules" / f"{order}-{module.name}")
    shutil.copy(INIT, root / "init")
    (root / "script").write_text(script)
    subprocess.run(["mke2fs", "-q", "-t", "ext4", "-O", "^has_journal", "-d", root, disk, "2G"],
                   check=True, stdout=subprocess.DEVNULL)
    return disk


def _boot(qemu):
    lines = []
    with subprocess.Popen(qemu, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True,
                          errors="replace") as guest:
        for line in guest.stdout:
            print(line, end="", flush=True)
            lines.append(line)
    return "".join(lines)


def boot(kernel, disk, init, seconds, memory="2G", kernel_options="", processor=PROCESSOR):
    """Prints the guest's console as it comes, and returns the status that its script reports."""
    qemu = [
        "timeout", "--foreground", str(seconds), *OWN_SESSION, "qemu-system-x86_64",
        "-accel", "tcg,thread=multi", "-cpu", processor, "-m", memory,
        "-smp", str(min(4, len(os.sched_getaffinity(0)))), "-nodefaults", "-display", "none",
        "-serial", "stdio", "-no-reboot", "-kernel", kernel,
        "-drive", f"file={disk},format=raw,if=none,id=disk,cache=unsafe",
        "-device", "nvme,drive=disk,serial=root",
        "-append", "console=ttyS0 quiet panic=-1 mitigations=off "
                   f"root=/dev/nvme0n1 rootwait rw init={init} {kernel_options}"]
    for _ in range(MOST_BOOTS):
        console = _boot(qemu)
        # qemu's threads now and then miss the kernel patching its own code as it boots.
        if "Oops: int3" not in console or re.search(r"^6\.12\.", console, re.MULTILINE):
            break
    if ended := re.search(r"^script ended with status (\d+)", console, re.MULTILINE):
        return int(ended[1])
    raise RuntimeError(f"the guest crashed, or had not finished after {seconds} s")


def run_in_vm(script, programs=(), seconds=240, kernel_options="", modules=None, processor=PROCESSOR):
    """Prints the guest's console as it comes, and returns the script's exit status."""
    fetch_kernel()
    with tempfile.TemporaryDirectory(prefix="spillway-vm-", dir="/var/tmp") as folder:
        disk = _make_disk(Path(folder), script, programs, MODULES[modules] if modules else [])
        return boot(KERNEL, disk, "/init", seconds, kernel_options=f"maxcpus=1 {kernel_options}",
                    processor=processor)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m harness.vm", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("script", help="shell commands")
    parser.add_argument("--with", dest="programs", action="append", default=[], metavar="PROGRAM",
                        help="a further program to copy into the guest")
    parser.add_argument("--seconds", type=int, default=600, help="when to give up")
    options = parser.parse_args()
    programs = [shutil.which(program) or program for program in options.programs]
    return run_in_vm(options.script, programs, options.seconds)


if __name__ == "__main__":
    sys.exit(main())
