"""The rivals: kernel swap to various places. Swap is machine-wide, so each is on for one run only."""

import contextlib
import subprocess
import tempfile
import threading
from pathlib import Path

from harness import Device, machine_swap, wait_until
from harness.cgroup import V2

ZSWAP_SWITCH = Path("/sys/module/zswap/parameters/enabled")
CHARGE_SECONDS = 0.005
NBDKIT_PORT = "10899"
HIGHEST_PRIORITY = 32767


def _run(*command):
    words = [str(word) for word in command]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def _folder(stack):
    return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="swap-", dir="/var/tmp")))


def _serve(stack, *command):
    server = subprocess.Popen([str(word) for word in command], start_new_session=True)
    stack.callback(server.wait)
    stack.callback(server.terminate)


def _set_zswap(stack, enabled):
    if enabled or ZSWAP_SWITCH.exists():
        stack.callback(ZSWAP_SWITCH.write_text, ZSWAP_SWITCH.read_text())
        ZSWAP_SWITCH.write_text("Y" if enabled else "N")


def _file(stack, size, _start_cluster):
    path = _folder(stack) / "swap"
    path.touch(mode=0o600)
    _run("fallocate", "--length", size, path)
    return path


def _zram(stack, size, _start_cluster):
    if not Path("/sys/class/zram-control").exists():
        _run("modprobe", "zram")
    for device in Path("/sys/block").glob("zram*"):
        if int((device / "disksize").read_text()) == 0:
            (device / "disksize").write_text(str(size))
            stack.callback((device / "reset").write_text, "1")
            return Path("/dev", device.name)
    raise RuntimeError("every zram device is in use: leave zram out of --rivals")


def _loop_over_nbd(stack, *server):
    """A block device for an NBD export, on kernels that have no NBD driver."""
    folder = _folder(stack)
    _serve(stack, "nbdfuse", folder / "disk", *server)
    wait_until((folder / "disk").exists, "nbdfuse serves")
    stack.callback(_run, "umount", "--lazy", folder)
    device = _run("losetup", "--find", "--show", "--direct-io=on", folder / "disk")
    stack.callback(_run, "losetup", "--detach", device)
    return device


def _nbdkit(stack, size, _start_cluster):
    ready = _folder(stack) / "pid"
    _serve(stack, "nbdkit", "--foreground", "--ipaddr", "127.0.0.1", "--port", NBDKIT_PORT,
           "--pidfile", ready, "memory", size)
    wait_until(ready.exists, "nbdkit serves")
    return _loop_over_nbd(stack, "--tcp", "127.0.0.1", NBDKIT_PORT)


def _device(stack, size, start_cluster):
    cluster = stack.enter_context(start_cluster())
    device = stack.enter_context(Device(cluster[0], size))
    return _loop_over_nbd(stack, "--unix", device.socket)


# The last two swap to a user-space server, which can hang a machine: use one that you can lose.
RIVALS = {"disk": _file, "zram": _zram, "zswap": _file, "nbdkit": _nbdkit, "device": _device}


@contextlib.contextmanager
def swapping_to(rival, size, start_cluster):
    with machine_swap.reserved(), contextlib.ExitStack() as stack:
        _set_zswap(stack, rival == "zswap")
        area = RIVALS[rival](stack, size, start_cluster)
        _run("mkswap", area)
        _run("swapon", "--priority", HIGHEST_PRIORITY, area)
        stack.callback(_run, "swapoff", area)
        yield


@contextlib.contextmanager
def charging_zswap(cgroup, limit):
    """Cgroup v1 charges zswap's pool to nobody, so there this keeps taking it off the limit."""
    done = threading.Event()

    def charge():
        while not V2 and not done.wait(CHARGE_SECONDS):
            with contextlib.suppress(OSError):  # The kernel could not reclaim that much yet.
                cgroup.limit_file.write_text(str(max(0, limit - machine_swap.meminfo()["Zswap"])))

    charger = threading.Thread(target=charge)
    charger.start()
    try:
        yield
    finally:
        done.set()
        charger.join()
