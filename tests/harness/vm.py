"""Runs shell commands on one of Debian's kernels, under qemu's software emulation.

The guest has busybox, spillway and the programs of build/programs on its PATH. Unless told otherwise
it runs Linux 6.12 with cgroup v2, and has a cluster that is already up. For example:

    python3 -m harness.vm 'spillway run --memory 32M -- hazards write_then_read 32'
    python3 -m harness.vm --kernel 6.1 --cgroup 1 --module nbd --no-cluster 'ls /dev/nbd0'
"""

import argparse
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .emulator import qemu_command
from .kernels import KERNELS, Kernel
from .program import SPILLWAY
from .puppet import PROGRAMS
from .vm_console import KERNEL_OPTIONS, QEMU_OPTIONS, watch_guest
from .vm_outcome import status_of

INIT = Path(__file__).with_name("vm_init.sh")
FOLDER = os.environ.get("SPILLWAY_TEST_GUEST_FOLDER", "/var/tmp")  # For the guests' disks.
# Without RDRAND the kernel seeds its generator, and so patches itself, in the middle of a test.
PROCESSOR = "Westmere,+rdrand"
# With kernel.sched_autogroup_enabled, cores are shared out by session. All guests together would
# otherwise get no more than any one agent or pager that another test has started.
OWN_SESSION = ["setsid", "setpriv", "--pdeathsig", "KILL"]
MOST_BOOTS = 3  # Only a guest that dies before its init has begun is booted again.
CLUSTER = {"--hosts": "4", "--racks": "4", "--lend": "256M", "--slab": "4M"}
ROOT_DISK = "/dev/nvme0n1"
ROOT_DISK_MODULES = ["nvme", "ext4"]
EARLY_INIT = """\
#!/bin/busybox sh
for module in {modules}; do /bin/busybox insmod $module; done
/bin/busybox mount -t devtmpfs devtmpfs /dev
until [ -b {disk} ]; do /bin/busybox usleep 10000; done
/bin/busybox mount -t ext4 {disk} /root
exec /bin/busybox switch_root /root /init
"""


def install_program(program, root):
    """Copies a program and the libraries that it loads."""
    shutil.copy(program, root / "bin")
    listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
    for library in re.findall(r"(/\S+) \(0x", listing):
        target = root / library.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        if not target.exists():
            shutil.copy(library, target)


def _make_root(root, script, programs):
    for name in ("bin", "dev", "proc", "sys", "run", "tmp", "var/tmp"):
        (root / name).mkdir(parents=True)
    (root / "sbin").symlink_to("bin")  # Where the kernel looks for modprobe.
    for program in (shutil.which("busybox"), "/sbin/losetup", SPILLWAY, *PROGRAMS.glob("*"), *programs):
        install_program(program, root)
    shutil.copy(INIT, root / "init")
    (root / "script").write_text(script)


def _cluster_command(options):
    if options is None:
        return "true"
    options = list(map(str, options))
    usual = [word for option in CLUSTER.items() if option[0] not in options for word in option]
    return shlex.join(["spillway", "cluster", "up", "--dir", "/var/tmp/cluster", *usual, *options])


def make_initrd(kernel, folder):
    """Returns None for a kernel that can mount its disk without one."""
    root, initrd = folder / "early", folder / "initrd"
    modules = kernel.install_modules(ROOT_DISK_MODULES, root)
    if not modules:
        return None
    for name in ("bin", "dev", "root"):
        (root / name).mkdir()
    install_program(shutil.which("busybox"), root)
    (root / "init").write_text(EARLY_INIT.format(modules=" ".join(modules), disk=ROOT_DISK))
    (root / "init").chmod(0o755)
    names = "".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*")))
    initrd.write_bytes(subprocess.check_output(["busybox", "cpio", "-o", "-H", "newc"], cwd=root,
                                               input=names.encode()))
    return initrd


def boot(kernel, disk, init, seconds, memory="2G", kernel_options="", processor=PROCESSOR, processors=None,
         initrd=None, devices=(), instruction_ns=None):
    """Prints the guest's console as it comes, and returns the status that its script reports.

    After `seconds` the state of every processor and task is printed too, and the guest is ended.
    """
    speed = ["tcg", "-icount", f"shift={instruction_ns.bit_length() - 1}"] if instruction_ns else ["tcg,thread=multi"]
    qemu = [
        *OWN_SESSION, *qemu_command(),
        "-accel", *speed, "-cpu", processor, "-m", memory,
        "-smp", str(processors or min(4, len(os.sched_getaffinity(0)))), "-nodefaults", "-display", "none",
        *QEMU_OPTIONS, "-no-reboot", "-kernel", kernel, *(["-initrd", initrd] if initrd else []),
        "-drive", f"file={disk},format=raw,if=none,id=disk,cache=unsafe",
        "-device", "nvme,drive=disk,serial=root", *devices,
        # A starved guest would call its clock unstable, and go over to one that is slow to read.
        "-append", "console=ttyS0 quiet panic=-1 mitigations=off tsc=reliable "
                   f"root=/dev/nvme0n1 rootwait rw init={init} {KERNEL_OPTIONS} {kernel_options}"]
    for _ in range(MOST_BOOTS):
        began = time.monotonic()
        console, state = watch_guest(qemu, seconds)
        # qemu's threads now and then miss the kernel patching its own code as it boots.
        if "Oops: int3" not in console or re.search(r"^\d+\.\d+\.\d", console, re.MULTILINE):
            break
    return status_of(console, state, seconds, time.monotonic() - began)


def run_in_vm(script, programs=(), seconds=240, *, kernel="6.12", kernel_options="", modules=(),
              loadable_modules=(), memory="2G", processor=PROCESSOR, processors=None, cgroup=2, cluster=(),
              ports=None, cable=None, numa_nodes=(), instruction_ns=None):
    """Prints the guest's console as it comes, and returns the script's exit status.

    `modules` are loaded before the script runs; `loadable_modules` are only there for modprobe.
    `processors` defaults to the cores that this process may use, but four at most.
    `instruction_ns`, a power of two, is what a guest of one processor counts for each instruction, however
    busy the machine is. On a quiet one they take about 8.
    `cluster` lists options for `spillway cluster up`, or is None for no cluster.
    With a list of `ports` the guest has a network card, for which it must take the address 10.0.2.15.
    It then reaches our 127.0.0.1 as 10.0.2.2, and those ports of ours lead to its own.
    `cable` adds a second card. It is two UDP ports, and leads to the guest that names them the other way round.
    `numa_nodes` lists sizes that add up to `memory`. The first processor is on the first node.
    """
    chosen = Kernel(kernel)
    devices = []
    if ports is not None:
        modules = [*modules, "virtio_pci", "virtio_net"]
        forwards = "".join(f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in ports)
        devices = ["-netdev", f"user,id=net,ipv6=off{forwards}", "-device", "virtio-net-pci,netdev=net,romfile="]
    for node, size in enumerate(numa_nodes):
        devices += ["-object", f"memory-backend-ram,size={size},id=node{node}", "-numa", f"node,memdev=node{node}"]
    if cable:
        devices += ["-netdev", "socket,id=cable,localaddr=127.0.0.1:{},udp=127.0.0.1:{}".format(*cable),
                    "-device", "virtio-net-pci,netdev=cable,romfile="]
    with tempfile.TemporaryDirectory(prefix="spillway-vm-", dir=FOLDER) as folder:
        root, disk = Path(folder, "root"), Path(folder, "disk")
        _make_root(root, script, programs)
        chosen.install_modules(loadable_modules, root)
        settings = {"modules": " ".join(chosen.install_modules(modules, root)), "cgroup": str(cgroup),
                    "cluster_up": _cluster_command(cluster)}
        (root / "settings").write_text("".join(f"{name}={shlex.quote(value)}\n"
                                               for name, value in settings.items()))
        subprocess.run(["mke2fs", "-q", "-t", "ext4", "-O", "^has_journal", "-d", root, disk, "2G"],
                       check=True, stdout=subprocess.DEVNULL)
        return boot(chosen.image, disk, "/init", seconds, memory, f"maxcpus=1 {kernel_options}", processor,
                    processors, make_initrd(chosen, Path(folder)), devices, instruction_ns)


def main():
    parser = argparse.ArgumentParser(prog="python3 -m harness.vm", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter,
                                     argument_default=argparse.SUPPRESS)
    parser.add_argument("script", help="shell commands")
    parser.add_argument("--with", dest="programs", action="append", metavar="PROGRAM",
                        type=lambda program: shutil.which(program) or program,
                        help="a further program to copy into the guest")
    parser.add_argument("--seconds", type=int, default=600, help="when to give up")
    parser.add_argument("--kernel", choices=KERNELS)
    parser.add_argument("--kernel-options", help="more for the kernel's command line")
    parser.add_argument("--module", dest="modules", action="append", metavar="NAME", help="a module to load")
    parser.add_argument("--loadable-module", dest="loadable_modules", action="append", metavar="NAME",
                        help="a module that the guest's modprobe can load")
    parser.add_argument("--memory", help="such as 512M")
    parser.add_argument("--processors", type=int)
    parser.add_argument("--cgroup", type=int, choices=[1, 2], help="the version; only 6.1 has the first")
    parser.add_argument("--cluster", type=shlex.split, metavar="OPTIONS",
                        help="for `spillway cluster up`, as in --cluster='--hosts 3'")
    parser.add_argument("--no-cluster", dest="cluster", action="store_const", const=None)
    return run_in_vm(**vars(parser.parse_args()))


if __name__ == "__main__":
    sys.exit(main())
