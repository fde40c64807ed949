"""A core dump holds the pages that were out, or says itself that it does not, or is not written."""

import array
import os
import re
import resource
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path

import pytest

from harness import MIB, process, wait_until
from harness.cgroup import Cgroup
from harness.puppet import PUPPET, Puppet, preloading

PT_LOAD = 1


@pytest.fixture
def doom(contain, tmp_path):
    """Starts a spilling puppet. When it dies, its parent at once copies the core to `copy`."""
    if Path("/proc/sys/kernel/core_pattern").read_text() != "core\n":
        pytest.skip("CORE DUMPS ARE TESTED ONLY UNDER QEMU: kernel.core_pattern is not `core`")

    def start(grow="grow", first=(), **how):
        script = f"cd {tmp_path}; ulimit -c unlimited; {PUPPET}; cp core* copy"
        container = contain(64 * MIB, "sh", "-c", script, **how)
        puppet = Puppet(container.pager, Cgroup.own())  # It may have a PID namespace.
        puppet.do(*first, f"{grow} 96")
        assert puppet.bytes_out() >= 32 * MIB
        return container, puppet

    return start


def gdb_warns_of(core):
    opened = subprocess.run(["gdb", "-nx", "-batch", PUPPET, core], capture_output=True, text=True)
    assert "SIGABRT" in opened.stdout
    return "PAGED-OUT MEMORY READS AS ZEROS" in opened.stderr


def is_being_completed(core):
    with core.open("rb") as file:
        return file.read(4) == b"PART"


def memory_in(core, address, length):
    data = core.read_bytes()
    assert data.startswith(b"\x7fELF")
    (table,), (count,) = struct.unpack_from("Q", data, 32), struct.unpack_from("H", data, 56)
    memory = bytearray(length)
    for kind, offset, start, size in struct.iter_unpack("I4xQQ8xQ16x", data[table:][:count * 56]):
        low, high = max(start, address), min(start + size, address + length)
        if kind == PT_LOAD and low < high:
            memory[low - address:high - address] = data[offset + low - start:offset + high - start]
    return memory


@pytest.mark.parametrize("grow", ["grow", "share"], ids=["private", "shared"])
def test_cold_pages_are_in_the_core_before_the_parent_hears(doom, tmp_path, grow):
    container, puppet = doom(grow)
    address, length, total = map(int, puppet.ask("crash").split())
    outcome = container.finish()
    assert outcome.status == 0
    assert "core dump of" not in outcome.log
    assert sum(array.array("Q", memory_in(tmp_path / "copy", address, length))) % 2**64 == total
    assert not gdb_warns_of(tmp_path / "copy")


def test_pages_on_their_way_out_are_not_dumped_where_they_wait(contain):
    """They could be from memory that the program keeps out of its cores."""
    puppet = Puppet(contain(64 * MIB, PUPPET).pager)
    puppet.do("grow 96")
    lanes = re.findall(r"^VmFlags:.* [rs]r .*$", Path(f"/proc/{puppet.pid}/smaps").read_text(), re.MULTILINE)
    assert lanes and all(" dd " in flags for flags in lanes)


@pytest.mark.parametrize("grow", ["grow", "share"], ids=["private", "shared"])
def test_a_core_that_the_kernel_cut_short_is_finished(doom, tmp_path, grow):
    """A limit that is lifted after the dump stands in for the kernel's lack of memory."""
    trigger = tmp_path / "trigger"
    trigger.touch()
    container, puppet = doom(
        grow, wrapper=(*preloading("slow_core_search"), f"STALL_TRIGGER={trigger}"))
    resource.prlimit(puppet.pid, resource.RLIMIT_CORE, (16 * MIB, resource.RLIM_INFINITY))
    address, length, total = map(int, puppet.ask("crash").split())
    wait_until(lambda: any(tmp_path.glob("core*")), "the kernel has begun the core")
    resource.prlimit(puppet.pid, resource.RLIMIT_CORE, (resource.RLIM_INFINITY,) * 2)
    trigger.unlink()
    assert "core dump of" not in container.finish().log
    assert sum(array.array("Q", memory_in(tmp_path / "copy", address, length))) % 2**64 == total
    assert not gdb_warns_of(tmp_path / "copy")


def test_shared_pages_leave_while_a_core_waits_for_its_own(doom, cluster, contain, tmp_path):
    victim = ("import os, time; data = os.urandom(96 << 20); print(os.getpid(), flush=True); "
              "time.sleep(120)")
    script = (f"cd {tmp_path}; ulimit -c unlimited; {sys.executable} -c '{victim}' >pid & "
              f"exec {PUPPET}")
    container = contain(64 * MIB, "sh", "-c", script)
    puppet = Puppet(container.pager)
    puppet.do("pin")
    wait_until(lambda: (tmp_path / "pid").read_text(), "the victim has filled its memory", 60)
    for donor in cluster.hosts[1:]:
        donor.pause()
    os.kill(int((tmp_path / "pid").read_text()), signal.SIGABRT)
    wait_until(lambda: any(is_being_completed(core) for core in tmp_path.glob("core*")),
               "the pager has begun to complete the core", 60)
    puppet.do("share 96")
    for donor in cluster.hosts[1:]:
        donor.resume()
    wait_until(lambda: not any(map(is_being_completed, tmp_path.glob("core*"))),
               "the core is complete", 60)
    puppet.do("check")
    assert "stays resident: trace thread" not in container.log()


def crash_during_a_pause(container, puppet, folder, paused):
    process.stop_while_it_traces_nothing(puppet.pid, *paused)
    os.kill(puppet.pid, signal.SIGABRT)
    wait_until(lambda: any(folder.glob("core*")), "the kernel has begun the core")
    wait_until(lambda: process.state(puppet.pid) in (None, "t"), "the kernel has ended the core")
    for pid in paused:
        os.kill(pid, signal.SIGCONT)
    return container.finish()


def both(container):
    return container.pager.pid, process.watchdog_of(container.pager.pid)


def test_a_dump_that_the_pager_slept_through_is_whole(doom, tmp_path):
    container, puppet = doom()
    crash_during_a_pause(container, puppet, tmp_path, [container.pager.pid])
    assert not gdb_warns_of(tmp_path / "copy")
    assert (tmp_path / "core").stat().st_blocks * 512 >= 96 * MIB


def test_a_dump_that_the_watchdog_slept_through_too_is_reported(doom, tmp_path):
    container, puppet = doom()
    log = crash_during_a_pause(container, puppet, tmp_path, both(container)).log
    assert f"process {puppet.pid} dumped core" in log
    assert gdb_warns_of(tmp_path / "copy")


def test_a_dump_that_the_watchdog_slept_through_too_is_whole(doom, tmp_path):
    container, puppet = doom()
    crash_during_a_pause(container, puppet, tmp_path, both(container))
    if gdb_warns_of(tmp_path / "copy"):
        pytest.xfail("bug 30: the kernel waits for nobody, and nobody was there to hold it")
    assert (tmp_path / "core").stat().st_blocks * 512 >= 96 * MIB


def test_so_is_one_that_begins_just_before_a_stop_whose_pager_is_then_paused(doom, tmp_path):
    trigger = tmp_path / "trigger"
    container, puppet = doom(wrapper=(*preloading("seizing_a_crash"), f"STALL_TRIGGER={trigger}"))
    puppet.do("pagemap", "check")  # From now on, it is stopped whenever pages leave.
    trigger.touch()
    puppet.send("check\n" * 20)
    wait_until(lambda: any(tmp_path.glob("core*")), "the kernel has begun the core", 60)
    wait_until(lambda: process.state(puppet.pid) in (None, "t", "Z"), "the kernel has ended the core", 60)
    container.pager.send_signal(signal.SIGCONT)
    container.finish()
    assert not trigger.exists()
    assert not gdb_warns_of(tmp_path / "copy")
    assert (tmp_path / "core").stat().st_blocks * 512 >= 96 * MIB


def crash_while_traced(contain, tmp_path, meanwhile=None, **how):
    """A write that the pager has cut short by attaching is traced until it ends."""
    victim = ("import os; data = b'x' * (24 << 20); print(os.getpid(), flush=True); "
              "os.write(os.pipe()[1], bytes(1 << 20))")
    script = f'cd {tmp_path}; ulimit -c unlimited; ("$0" -c "$1" >pid; cp core* copy; : >done) & exec {PUPPET}'
    container = contain(256 * MIB, "sh", "-c", script, sys.executable, victim, **how)
    puppet = Puppet(container.pager)
    wait_until(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text(), "the victim has begun")
    pid = int((tmp_path / "pid").read_text())
    wait_until(lambda: "pipe_write" in Path(f"/proc/{pid}/wchan").read_text(), "it waits in its write")
    puppet.do("grow 320")
    wait_until(lambda: puppet.ask("check") == "ok" and process.resident_bytes(pid) < 20 * MIB, "it has pages out")
    assert "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text()
    os.kill(pid, signal.SIGABRT)
    if meanwhile:
        meanwhile(container, pid)
    wait_until((tmp_path / "done").exists, "its parent has copied the core", 60)
    assert (tmp_path / "copy").read_bytes().find(b"x" * (24 * MIB)) > 0


def test_a_process_that_the_pager_is_tracing_gets_a_whole_core(doom, contain, tmp_path):
    crash_while_traced(contain, tmp_path)


def test_it_does_though_the_pager_is_paused_as_the_dump_begins(doom, contain, tmp_path):
    def resume_after_the_dump(container, victim):
        try:
            wait_until(lambda: any(tmp_path.glob("core*")) and process.state(victim) in (None, "t", "Z"),
                       "the kernel has ended the core")
        finally:
            os.kill(container.pager.pid, signal.SIGCONT)

    crash_while_traced(contain, tmp_path, resume_after_the_dump, wrapper=preloading("paused_by_a_crash"))


@pytest.mark.parametrize("grow", ["grow", "share"], ids=["private", "shared"])
def test_a_child_that_crashes_before_the_pager_has_listed_it_gets_a_whole_core(doom, tmp_path, grow):
    container, puppet = doom(grow, ["pin"], wrapper=preloading("slow_naming"))
    address, length, total = map(int, puppet.ask("crash-young").split())
    container.finish()
    assert sum(array.array("Q", memory_in(tmp_path / "copy", address, length))) % 2**64 == total
    assert not gdb_warns_of(tmp_path / "copy")


def test_what_the_pager_adds_stays_within_the_limit_on_cores(doom, tmp_path):
    container, puppet = doom()
    puppet.do("grow 96")
    resource.prlimit(puppet.pid, resource.RLIMIT_CORE, (128 * MIB, resource.RLIM_INFINITY))
    os.kill(puppet.pid, signal.SIGABRT)
    assert "RLIMIT_CORE" in container.finish().log
    assert (tmp_path / "core").stat().st_blocks * 512 <= 129 * MIB
    assert gdb_warns_of(tmp_path / "core")


def test_a_link_in_the_pattern_leads_where_it_does_for_the_container(doom, contain, tmp_path):
    """Only the pager is shown the other pattern. The folder that it names is another on the host."""
    (tmp_path / "cores").mkdir()
    (tmp_path / "link").symlink_to(tmp_path / "cores")
    (tmp_path / "pattern").write_text(f"{tmp_path}/link/core\n")
    (tmp_path / "own").mkdir()
    shown = f'mount --bind {tmp_path}/pattern /proc/sys/kernel/core_pattern && exec "$@"'
    script = f"cd {tmp_path}; mount --bind own cores; cd own; ulimit -c unlimited; exec {PUPPET}"
    container = contain(64 * MIB, "unshare", "--mount", "sh", "-c", script,
                        wrapper=("unshare", "--mount", "sh", "-c", shown, "sh"))
    puppet = Puppet(container.pager)
    puppet.do("grow 96")
    os.kill(puppet.pid, signal.SIGABRT)
    assert "core dump of" not in container.finish().log
    assert not gdb_warns_of(tmp_path / "own" / "core")


@pytest.mark.parametrize("options", [[], ["--partial-cores"]], ids=["by_default", "partial_cores"])
def test_a_pager_that_cannot_hear_of_dumps_allows_one_only_if_asked(doom, tmp_path, options):
    deaf = ["unshare", "--pid", "--kill-child", "--mount-proc"]
    container, puppet = doom(wrapper=deaf, options=options)
    puppet.ask("crash")
    assert "PID namespace" in container.finish().log
    assert gdb_warns_of(tmp_path / "copy") if options else not list(tmp_path.glob("core*"))


@pytest.fixture
def tmpfs(cleanup, tmp_path):
    if Path("/proc/sys/kernel/core_pattern").read_text() != "core\n":
        pytest.skip("CORE DUMPS ARE TESTED ONLY UNDER QEMU: kernel.core_pattern is not `core`")
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", tmp_path], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", tmp_path], check=True)
    return tmp_path


def crash_with_pages_out(contain, folder, mebibytes, final_limit, options=()):
    """Leaves the core as `kept`, and a puppet in the container."""
    crash = f"import os; held = b'x' * ({mebibytes} << 20); print(os.getpid(), flush=True); input(); os.abort()"
    script = f'cd {folder}; ulimit -c unlimited; "$0" -c "$1"; mv core* kept; echo ended; exec {PUPPET}'
    container = contain(64 * MIB, "sh", "-c", script, sys.executable, crash, options=options)
    Cgroup.of(int(container.pager.stdout.readline())).limit_file.write_text(str(final_limit))
    print(file=container.pager.stdin, flush=True)
    assert container.pager.stdout.readline() == "ended\n"
    return container


def test_a_core_on_tmpfs_cannot_outgrow_the_limit(contain, tmpfs):
    limit = 256 * MIB
    container = crash_with_pages_out(contain, tmpfs, 448, limit, options=["--total", "2G"])
    assert (tmpfs / "kept").stat().st_blocks * 512 < limit
    assert (tmpfs / "kept").read_bytes().startswith(b"PART")
    wait_until(lambda: "have cores written to a disk" in container.log(), "the log says why")


@pytest.fixture
def overlay(cleanup, tmpfs):
    for layer in ("lower", "upper", "work", "merged"):
        (tmpfs / layer).mkdir()
    subprocess.run(["mount", "-t", "overlay", "-o", "lowerdir=lower,upperdir=upper,workdir=work", "overlay", "merged"],
                   cwd=tmpfs, check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", tmpfs / "merged"], check=True)
    return tmpfs / "merged"


def test_nor_can_one_on_an_overlay_of_tmpfs(contain, overlay):
    container = crash_with_pages_out(contain, overlay, 192, 128 * MIB, options=["--total", "2G"])
    assert (overlay / "kept").stat().st_blocks * 512 < 128 * MIB
    wait_until(lambda: "have cores written to a disk" in container.log(), "the log says why")


def test_a_core_on_an_overlay_of_tmpfs_is_freed_when_it_is_deleted(contain, tmpfs, overlay):
    crash_with_pages_out(contain, overlay, 96, 256 * MIB)
    assert (overlay / "kept").read_bytes().count(b"x" * MIB) == 96
    (overlay / "kept").unlink()
    wait_until(lambda: shutil.disk_usage(tmpfs).used < MIB, "its memory is free")


def test_without_a_total_a_core_on_tmpfs_is_whole(contain, tmpfs):
    crash_with_pages_out(contain, tmpfs, 192, 128 * MIB)
    core = (tmpfs / "kept").read_bytes()
    assert core.startswith(b"\x7fELF") and core.find(b"x" * (192 * MIB)) > 0


def test_no_core_lies_outside_the_limit(contain, tmpfs):
    crash_with_pages_out(contain, tmpfs, 128, 96 * MIB)
    if (tmpfs / "kept").stat().st_blocks * 512 >= 96 * MIB:
        pytest.xfail("bug 32: without a total, one large core is kept whole instead")


def test_without_a_total_only_one_core_lies_outside_the_limit(contain, tmpfs):
    crash = "import os; held = b'x' * (192 << 20); os.abort()"
    script = f'cd {tmpfs}; ulimit -c unlimited; for n in 1 2 3; do "$0" -c "$1"; mv core* kept$n; done'
    assert "have cores written to a disk" in contain(
        128 * MIB, "sh", "-c", script, sys.executable, crash).finish().log
    assert sum(core.stat().st_blocks * 512 for core in tmpfs.iterdir()) < 2 * 192 * MIB


def test_a_core_on_tmpfs_counts_inside_the_limit_until_it_is_deleted(contain, tmpfs):
    limit, core = 512 * MIB, tmpfs / "kept"
    container = crash_with_pages_out(contain, tmpfs, 192, limit)
    assert core.read_bytes().count(b"x" * MIB) == 192
    puppet = Puppet(container.pager)
    puppet.do("grow 400")
    wait_until(lambda: 400 * MIB - puppet.bytes_out() + core.stat().st_blocks * 512 <= limit,
               "the container has made room for the core", 10)
    core.unlink()
    wait_until(lambda: puppet.ask("check") == "ok" and puppet.bytes_out() == 0, "it has that room back")
