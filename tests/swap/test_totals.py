"""A container has two sizes: what it keeps resident, and the total that it sees and may use."""

import shutil
import signal
import sys
from pathlib import Path

import pytest

from harness import MIB
from harness.cgroup import Cgroup
from harness.checks import give_up
from harness.puppet import PROGRAMS, PUPPET, Puppet

pytestmark = [pytest.mark.swap, pytest.mark.shares_cluster]

RESIDENT, TOTAL = 64 * MIB, 192 * MIB
KILLED = 128 + signal.SIGKILL


def test_showing_the_total_leaves_no_mount_on_the_host(contain):
    mounts = Path("/proc/self/mountinfo").read_text().count("memory.")
    Puppet(contain(RESIDENT, PUPPET, options=("--total", "0.1875Gi")).process)
    assert Path("/proc/self/mountinfo").read_text().count("memory.") == mounts


def test_pages_that_forked_children_share_count_once(contain):
    script = ("import os, time\ndata = os.urandom(144 << 20)\n"
              "for _ in range(3):\n    if not os.fork(): time.sleep(1); os._exit(0)\n"
              "for _ in range(3): assert os.wait()[1] == 0")
    container = contain(RESIDENT, sys.executable, "-c", script, options=("--total", 256 * MIB))
    outcome = container.finish()
    assert outcome.status == 0 and outcome.report["peak_total_bytes"] > 144 * MIB


def test_shared_memory_counts_once(contain):
    script = ("import mmap, os, time\nshared = mmap.mmap(-1, 256 << 20)\n"
              "for _ in range(144): shared.write(os.urandom(1 << 20))\n"
              "for _ in range(3):\n    if not os.fork(): time.sleep(0.5); os._exit(0)\n"
              "for _ in range(3): assert os.wait()[1] == 0\nprint('fitted', flush=True)\n"
              "for _ in range(112): shared.write(os.urandom(1 << 20))\ntime.sleep(20)")
    outcome = contain(RESIDENT, sys.executable, "-c", script, options=("--total", 224 * MIB)).finish()
    assert outcome.output.split() == ["fitted"] and outcome.report["killed_past_total"]


def test_pages_that_a_program_only_reads_or_passes_over_do_not_count(contain):
    """Each scene uses less than 1.75 times the resident size when it has enough memory."""
    containers = [contain(RESIDENT, PROGRAMS / "scenes", scene, RESIDENT // MIB, options=("--total", 2 * RESIDENT))
                  for scene in ("workers_read_what_their_parent_wrote", "untouched_memory_is_read",
                                "every_fourth_page_is_written")]
    assert [container.finish().status for container in containers] == [0] * 3


SPARSE = """
import mmap
held = mmap.mmap(-1, 840 << 20)
for at in range(0, len(held), 4 * 4096):
    held[at] = 1
assert held[::4 * 4096].count(1) == len(held) // (4 * 4096)
"""


def test_the_holes_in_sparse_shared_memory_do_not_count(contain):
    assert contain(200 * MIB, sys.executable, "-c", SPARSE, options=("--total", "256M")).finish().status == 0


def test_pages_that_forked_children_have_rewritten_count_for_each(contain):
    command = (PROGRAMS / "scenes", "workers_rewrite_what_their_parent_wrote", RESIDENT // MIB)
    assert contain(RESIDENT, *command, options=("--total", 2 * RESIDENT)).finish().status == KILLED


LOOK_UP_MISSING_NAMES = """
import os, sys
for number in range(500_000):
    os.access(f"{sys.argv[1]}/{number:0200}", os.F_OK)
"""


def test_a_small_program_is_not_killed_for_the_kernels_cache_of_names(contain, tmp_path):
    containers = [contain(48 * MIB, sys.executable, "-c", LOOK_UP_MISSING_NAMES, tmp_path, options=options)
                  for options in ([], ["--total", "48M"])]
    assert [container.finish().status for container in containers] == [0, 0]


def test_a_total_below_the_resident_size_is_refused(contain):
    outcome = contain(RESIDENT, "true", options=("--total", "32M")).finish()
    assert outcome.status == 1 and "--total includes --memory" in outcome.log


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
    cgroup = Cgroup.of(int(container.process.stdout.readline()))
    print(cgroup.path, file=container.process.stdin, flush=True)
    puppet = Puppet(container.process, cgroup)
    puppet.send("grow 128 check grow 128")
    outcome = container.finish(seconds=30)
    assert (outcome.output.split(), outcome.status) == (["ok", "ok"], KILLED)
    assert not cgroup.path.exists()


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
@pytest.mark.parametrize("runtime", RUNTIMES)
def test_a_runtime_at_its_defaults_sizes_itself_from_the_total(contain, runtime):
    if not Path("/var/cache/spillway-engines/installed.json").exists():
        give_up("THE RUNTIMES ARE UNTESTED: run bench/engines/install")
    resident, total = 256 * MIB, 2560 * MIB
    command = [shutil.which(RUNTIMES[runtime][0]), *RUNTIMES[runtime][1:]]
    outcome = contain(resident, *command, options=("--total", total)).finish()
    assert outcome.report["paged_out_bytes"] > 0
    assert outcome.status == 0 and int(outcome.output) == pytest.approx(total, rel=0.05)
