"""The pager and the hook are root, and a program must not be able to borrow that."""

import contextlib
import os
import re
import secrets
import select
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.cgroup import V2, Cgroup
from harness.oci import USER, OciContainer
from harness.puppet import PROGRAMS, PUPPET, Puppet, preloading

AS_SOMEBODY = ["setpriv", "--reuid=54321", "--regid=54321", "--clear-groups"]
OPEN_EACH_THREADS_MEMORY = 'for each in /proc/$0/task/*; do true 2>&- <$each/mem && echo $each; done'


@pytest.fixture
def public(cleanup):
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
    folder.chmod(0o755)
    return folder


def start(cleanup, *command):
    started = cleanup.enter_context(subprocess.Popen(
        list(map(str, command)), text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(started.kill)
    return started


def tell(program, line=""):
    """The answer; empty if it has ended, or stands still."""
    with contextlib.suppress(BrokenPipeError):
        os.write(program.stdin.fileno(), f"{line}\n".encode())
    return program.stdout.readline().strip() if select.select([program.stdout], [], [], 5)[0] else ""


def test_the_hook_follows_no_symlink_in_a_containers_volume(cluster, cleanup, public):
    """The volume lies over the path to the cgroup, and a sidecar keeps swapping a link in it."""
    canary = public / "canary"
    canary.write_text("the host's own")
    canary.chmod(0o600)
    volume = public / "volume"
    for folder in ("plain", "trap"):
        (volume / folder).mkdir(parents=True)
        (volume / folder / ("memory.max" if V2 else "memory.limit_in_bytes")).touch()
    (volume / "trap/limit").symlink_to(canary)
    link = volume / ("cgroup" if V2 else "cgroup/memory")
    link.parent.mkdir(exist_ok=True)
    link.symlink_to(os.path.relpath(volume / "plain", link.parent))
    link.with_name("other").symlink_to(os.path.relpath(volume / "trap", link.parent))
    subprocess.run(["chown", "-hR", f"{USER}:{USER}", volume], check=True)
    start(cleanup, PROGRAMS / "flip_link", link, link.with_name("other"))
    mounts = [{"destination": f"/sys/fs/{name}", "source": str(volume / name), "options": ["rbind"]}
              for name in ("", "plain", "trap")]
    parent = cleanup.enter_context(Cgroup.create())
    annotations = {"spillway.enable": "true", "spillway.total": "128M"}
    for _ in range(20):
        with OciContainer(parent, 64 * MIB, ["busybox", "true"], cluster[0], annotations,
                          mounts=mounts) as container:
            assert container.finish() == 0
    assert (canary.read_text(), canary.stat().st_mode & 0o777) == ("the host's own", 0o600)


def test_nothing_is_read_from_whoever_gets_a_dead_helpers_id(contain, cleanup):
    program, canary = PROGRAMS / "stand_in_for_helper", secrets.token_hex(8)
    hostile = contain(64 * MIB, program, canary, options=["--trust-io-uring"])
    assert hostile.pager.stdout.readline() == "paged\n"
    [helper] = [task.name for task in Path(f"/proc/{hostile.members()[0]}/task").iterdir()
                if (task / "comm").read_text() == "spillway-helper\n"]
    assert tell(hostile.pager, helper) in ("0", "")
    start(cleanup, program, canary, helper).stdout.readline()
    assert tell(hostile.pager) in ("0", ""), "pages of the neighbour's came back"


def is_left_alone_with_id(cleanup, free_id, provoke):
    if start(cleanup, PROGRAMS / "leaves_its_id", free_id).stdout.readline().strip() != free_id:
        return True  # Somebody else's process has taken it.
    canary = Path(f"/proc/{free_id}/task/{free_id}")
    wait_until(lambda: (canary / "syscall").read_text().startswith("34 "), "the canary pauses")

    def times_woken():
        return re.search(r"^voluntary_ctxt_switches:\s(\d+)", (canary / "status").read_text(), re.MULTILINE)[1]

    before = times_woken()
    provoke()
    time.sleep(1.5)
    return times_woken() == before


def test_whoever_gets_a_dead_processs_id_is_not_stopped(contain, cleanup):
    hostile = contain(64 * MIB, PROGRAMS / "leaves_its_id")
    assert is_left_alone_with_id(cleanup, hostile.pager.stdout.readline().strip(), lambda: tell(hostile.pager))


def test_nor_attached_to_if_it_gets_the_id_in_the_middle_of_a_scan(contain, cleanup, tmp_path):
    trigger = tmp_path / "trigger"
    container = contain(64 * MIB, PUPPET, wrapper=(*preloading("stale_listing"), f"STALL_TRIGGER={trigger}"))
    puppet = Puppet(container.pager)
    puppet.do("grow 96")
    bait = start(cleanup, *Cgroup.of(puppet.pid).wrap(["cat"]))
    wait_until(lambda: len(os.listdir(f"/proc/{bait.pid}/task")) == 2, "the bait has a helper")
    trigger.touch()
    cleanup.callback(trigger.unlink, missing_ok=True)
    wait_until(lambda: trigger.stat().st_size, "the scan is held up")
    bait.kill()
    bait.wait()
    assert is_left_alone_with_id(cleanup, str(bait.pid), trigger.unlink)


IN_A_ROOT_OF_ITS_OWN = """
import mmap, os, sys
os.chroot(sys.argv[1])
held = mmap.mmap(-1, 96 << 20)
for at in range(0, len(held), 4096):
    held[at] = 1
"""


def test_a_link_in_a_containers_dev_leads_to_no_folder_of_the_hosts(contain, tmp_path):
    (tmp_path / "canary/device").mkdir(parents=True)
    (tmp_path / "root/dev/vfio").mkdir(parents=True)
    (tmp_path / "root/dev/vfio/devices").symlink_to(tmp_path / "canary")
    outcome = contain(64 * MIB, sys.executable, "-c", IN_A_ROOT_OF_ITS_OWN, tmp_path / "root").finish()
    assert outcome.status == 0, "the pager has seen what is in the host's folder"


def test_a_program_started_by_a_second_thread_gets_none_of_the_firsts_registers(contain):
    program = PROGRAMS / "execs_while_stopped"
    assert [contain(64 * MIB, program, program).finish().status for _ in range(6)] == [0] * 6


def test_the_helper_lets_nobody_into_a_process_with_a_capability(contain, public):
    program = public / "holder"
    program.write_bytes((PROGRAMS / "privileged_holder").read_bytes())
    program.chmod(0o755)
    service = contain(48 * MIB, *AS_SOMEBODY, "--inh-caps=+net_raw", "--ambient-caps=+net_raw", program)
    pid = service.pager.stdout.readline().split()[0]
    assert len(os.listdir(f"/proc/{pid}/task")) == 2
    neighbour = subprocess.run([*AS_SOMEBODY, "bash", "-c", OPEN_EACH_THREADS_MEMORY, pid],
                               capture_output=True, text=True)
    assert neighbour.stdout == ""
    assert service.finish().status == 0


def test_nor_does_it_let_in_whoever_can_become_its_user(spilling):
    _, puppet = spilling
    for task in Path(f"/proc/{puppet.pid}/task").iterdir():
        status = dict(line.split(":", 1) for line in (task / "status").read_text().splitlines())
        for user in set(status["Uid"].split()) - {"0"}:
            as_it = ["setpriv", f"--reuid={user}", f"--regid={status['Gid'].split()[0]}", "--clear-groups"]
            neighbour = subprocess.run([*as_it, "bash", "-c", OPEN_EACH_THREADS_MEMORY, str(puppet.pid)],
                                       capture_output=True, text=True)
            assert neighbour.stdout == ""


def test_the_helpers_root_is_no_way_out_of_a_later_chroot(spilling):
    _, puppet = spilling
    [helper] = [task for task in Path(f"/proc/{puppet.pid}/task").iterdir()
                if (task / "comm").read_text() == "spillway-helper\n"]
    assert [os.listdir(helper / way) for way in ("root", "root/..", "cwd", "cwd/..")] == [[]] * 4


CONFINES_ITSELF_LATE = """
import os, sys
os.seteuid(54321)
memory = [os.urandom(1 << 20) for _ in range(96)]
os.seteuid(0)
os.chroot("/proc")
os.chdir("/")
print([os.path.exists(f"/self/task/{task}/root{sys.argv[1]}") for task in os.listdir("/self/task")])
"""


def test_nor_if_the_program_had_set_its_privileges_aside(contain, tmp_path):
    service = contain(48 * MIB, sys.executable, "-c", CONFINES_ITSELF_LATE, tmp_path)
    assert service.finish(20).output == "[False, False]\n"


def test_nor_of_a_later_pivot_root_by_a_program_that_may_not_chroot(contain):
    container = contain(48 * MIB, "setpriv", "--bounding-set=-sys_chroot", PUPPET)
    puppet = Puppet(container.pager)
    puppet.do("grow 96")
    tasks = Path(f"/proc/{puppet.pid}/task")
    [helper] = [task for task in tasks.iterdir() if (task / "comm").read_text() == "spillway-helper\n"]
    assert [os.listdir(helper / way) for way in ("root", "root/..", "cwd", "cwd/..")] == [[]] * 4
    assert (tasks / str(puppet.pid) / "ns/mnt").readlink() == Path("/proc/self/ns/mnt").readlink()
    puppet.do("check")
