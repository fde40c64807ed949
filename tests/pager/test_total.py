"""A container has two sizes: what it keeps resident, and the total that it sees and may use."""

import os
import shutil
import signal
import sys
from pathlib import Path

import pytest

from harness import MIB, wait_until
from harness.cgroup import V2, Cgroup
from harness.checks import give_up
from harness.oci import OciContainer
from harness.puppet import PROGRAMS, PUPPET, Puppet

RESIDENT, TOTAL = 64 * MIB, 192 * MIB
KILLED = 128 + signal.SIGKILL
LIMIT_AT_THE_TOP = "/sys/fs/cgroup/" + ("memory.max" if V2 else "memory/memory.limit_in_bytes")
ANNOTATIONS = {"spillway.enable": "true", "spillway.memory": "64Mi"}


@pytest.fixture
def parent(cleanup, cluster):
    return cleanup.enter_context(Cgroup.create())


@pytest.fixture
def start(cluster, parent, cleanup):
    def start(command=("puppet",), limit=TOTAL, annotations=ANNOTATIONS, **options):
        return cleanup.enter_context(
            OciContainer(parent, limit, command, cluster[0], annotations, **options))

    return start


def limit_of(cgroup):
    return int(cgroup.limit_file.read_text())


def limit_seen_by(pid):
    return int(Path(f"/proc/{pid}/root{LIMIT_AT_THE_TOP}").read_text())


def test_run_shows_the_total_and_kills_past_it(contain):
    mounts = Path("/proc/self/mountinfo").read_text().count("memory.")
    container = contain(RESIDENT, PUPPET, options=("--total", "0.1875Gi"))
    puppet = Puppet(container.pager)
    puppet.do("grow 176", "check", "write", "check")
    assert (limit_seen_by(puppet.pid), limit_of(puppet.cgroup)) == (TOTAL, RESIDENT)
    assert Path("/proc/self/mountinfo").read_text().count("memory.") == mounts
    puppet.send("grow 32")
    container.pager.wait(20)
    outcome = container.finish()
    assert outcome.status == outcome.report["exit_status"] == KILLED
    assert outcome.report["killed_past_total"] and "its total is 192.0 MiB" in outcome.log


def test_pages_that_forked_children_share_count_once(contain):
    script = ("import os, time\ndata = os.urandom(144 << 20)\n"
              "for _ in range(3):\n    if not os.fork(): time.sleep(1); os._exit(0)\n"
              "for _ in range(3): assert os.wait()[1] == 0")
    container = contain(RESIDENT, sys.executable, "-c", script, options=("--total", 256 * MIB))
    outcome = container.finish()
    assert outcome.status == 0 and outcome.report["peak_total_bytes"] > 144 * MIB


@pytest.mark.parametrize("scene", ["workers_read_what_their_parent_wrote", "untouched_memory_is_read",
                                   "every_fourth_page_is_written"])
def test_pages_that_only_paging_has_made_do_not_count(contain, scene):
    """Each scene uses less than 1.75 times the resident size without a pager."""
    command = (PROGRAMS / "scenes", scene, RESIDENT // MIB)
    outcome = contain(RESIDENT, *command, options=("--total", 2 * RESIDENT)).finish()
    assert outcome.status == 0 and outcome.report["paged_out_bytes"] > 0


def test_pages_that_forked_children_have_rewritten_count_for_each(contain):
    command = (PROGRAMS / "scenes", "workers_rewrite_what_their_parent_wrote", RESIDENT // MIB)
    assert contain(RESIDENT, *command, options=("--total", 2 * RESIDENT)).finish().status == KILLED


def test_a_total_below_the_resident_size_is_refused(contain):
    outcome = contain(RESIDENT, "true", options=("--total", "32M")).finish()
    assert outcome.status == 1 and "--total includes --memory" in outcome.log


@pytest.mark.parametrize("user_namespace", [False, True])
def test_an_annotated_containers_own_limit_is_its_total(cluster, start, user_namespace):
    container = start(user_namespace=user_namespace)
    puppet = container.puppet()
    puppet.do("grow 176", "check")
    seen = container.control("exec", container.name, "busybox", "cat", LIMIT_AT_THE_TOP).stdout
    assert (int(seen), limit_of(container.cgroup)) == (TOTAL, RESIDENT)
    assert container.cgroup.peak_bytes() <= RESIDENT + 8 * MIB
    puppet.send("grow 32")
    assert container.runtime.wait(20) == KILLED
    assert "its total is 192.0 MiB" in cluster[0].log.read_text()


def test_the_total_is_shown_whatever_the_cgroup_is_called(start):
    container = start(name_suffix="-team\\x2da b")
    container.puppet().do("grow 1")
    assert int(container.control("exec", container.name, "busybox", "cat", LIMIT_AT_THE_TOP).stdout) == TOTAL


def test_an_update_changes_the_total_and_letting_go_restores_it(cluster, start):
    container = start()
    puppet = container.puppet()
    puppet.do("grow 128")
    container.control("update", "--memory", 2 * TOTAL, container.name)
    wait_until(lambda: limit_of(container.cgroup) == RESIDENT, "the resident size is back")
    puppet.do("grow 128", "check")
    os.kill(container.borrower(cluster[0])["pid"], signal.SIGTERM)
    wait_until(lambda: not cluster[0].status()["borrowers"], "the pager has let go")
    assert (limit_of(container.cgroup), puppet.bytes_out()) == (2 * TOTAL, 0)
    puppet.do("check")


def test_a_resident_size_above_the_limit_stops_the_container_from_starting(start):
    container = start(annotations={**ANNOTATIONS, "spillway.memory": "1Gi"})
    assert container.finish() != 0 and "the resident size must be" in container.log()


def test_the_agent_gives_a_container_a_multiple_of_its_limit(cluster, start):
    cluster[0].configure(total_multiple=3)
    cluster[0].restart()
    container = start(limit=RESIDENT, annotations={"spillway.enable": "true"})
    puppet = container.puppet()
    puppet.do("grow 176", "check")
    puppet.send("grow 32")
    assert container.runtime.wait(20) == KILLED


# Each says what it takes its memory to be, and then holds more than is resident. Nothing is tuned.
JAVA = """class Hold { public static void main(String[] words) {
  System.out.println(Runtime.getRuntime().maxMemory() * 4);
  var held = new byte[3200][100000];
  for (var each : held) java.util.Arrays.fill(each, (byte) 1); } }"""
NODE = """console.log(process.constrainedMemory());
  const held = Array.from({length: 400}, (_, i) => new Array(125000).fill(i + 0.5));"""
DUCKDB = """
  const {DuckDBInstance} = require('/var/cache/spillway-engines/node_modules/@duckdb/node-api');
  (async () => {
    const sql = await (await DuckDBInstance.create()).connect();
    const limit = await sql.runAndReadAll(
      `SELECT current_setting('memory_limit'), count(DISTINCT hash(i)) FROM range(16000000) t(i)`);
    const [number, unit] = limit.getRows()[0][0].split(' ');
    console.log(Math.round(number * {MiB: 2 ** 20, GiB: 2 ** 30}[unit] / 0.8));
  })();"""
DASK = """import dask.array, distributed
with distributed.Client(processes=False, n_workers=1, dashboard_address=None,
                        protocol='inproc') as client:
    print(sum(each['memory_limit'] for each in client.scheduler_info()['workers'].values()))
    dask.array.random.random(50_000_000, chunks=500_000).persist().sum().compute()"""
RUNTIMES = {
    "jvm": ("sh", "-c", f"cd $(mktemp -d); echo '{JAVA}' >Hold.java; java Hold.java && rm -r $PWD"),
    "node": ("node", "-e", NODE), "duckdb": ("node", "-e", DUCKDB),
    "dask": ("/usr/bin/python3", "-c", DASK)}


@pytest.mark.repeats
@pytest.mark.parametrize("way_in", ["run", "hook"])
@pytest.mark.parametrize("runtime", RUNTIMES)
def test_a_runtime_at_its_defaults_sizes_itself_from_the_total(cluster, contain, start, runtime,
                                                               way_in):
    if not Path("/var/cache/spillway-engines/installed.json").exists():
        give_up("THE RUNTIMES ARE UNTESTED: run bench/engines/install")
    resident, total = 256 * MIB, 2560 * MIB
    command = [shutil.which(RUNTIMES[runtime][0]), *RUNTIMES[runtime][1:]]
    if way_in == "run":
        outcome = contain(resident, *command, options=("--total", total)).finish()
        status, output = outcome.status, outcome.output
    else:
        container = start(["/usr/bin/env", "PATH=/usr/bin", *command], total,
                          {**ANNOTATIONS, "spillway.memory": str(resident)},
                          host_folders=("/usr", "/lib", "/lib64", "/etc", "/var/cache"))
        output, _ = container.runtime.communicate(timeout=120)
        status = container.runtime.returncode
    assert status == 0 and int(output) == pytest.approx(total, rel=0.05)
    assert cluster[0].status()["totals"]["pages_out"] > 0


DEEP = """
import os, sys
os.chdir(sys.argv[1])
for name in ["x" * 200] * 30:
    os.mkdir(name)
    os.chdir(name)
with open("cgroup.procs", "w") as entrance:
    entrance.write("0")
os.execv(sys.argv[2], sys.argv[2:])
"""


def test_a_cgroup_nested_deeper_than_a_path_can_name_is_paged_and_held_to_the_total(contain):
    container = contain(RESIDENT, "sh", "-c", 'echo $$; read cgroup; exec "$0" -c "$1" "$cgroup" "$2"',
                        sys.executable, DEEP, PUPPET, options=("--total", TOTAL))
    cgroup = Cgroup.of(int(container.pager.stdout.readline()))
    print(cgroup.path, file=container.pager.stdin, flush=True)
    puppet = Puppet(container.pager, cgroup)
    puppet.send("grow 128 check grow 128")
    outcome = container.finish(seconds=30)
    assert (outcome.output.split(), outcome.status) == (["ok", "ok"], KILLED)
    assert not cgroup.path.exists()


SPARSE = """
import mmap
held = mmap.mmap(-1, 840 << 20)
for at in range(0, len(held), 4 * 4096):
    held[at] = 1
assert held[::4 * 4096].count(1) == len(held) // (4 * 4096)
"""


def test_zeros_that_the_pager_puts_into_sparse_shared_memory_do_not_count(contain):
    assert contain(200 * MIB, sys.executable, "-c", SPARSE, options=("--total", "256M")).finish().status == 0
