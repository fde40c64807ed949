"""Java's Z collector allocates its whole heap by one fallocate, which is larger than what may stay resident."""

import pytest

from harness.debian import run_in_debian
from harness.program import SPILLWAY
from harness.vm import install_program

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(1200)]

SCENE = """
set -ex
JAVA="java -XX:+UseZGC -Xms320m -Xmx320m -version"
export SPILLWAY_AGENT=/var/tmp/cluster/host0/agent.sock
open() { systemd-run --quiet --scope --slice spillway.slice --property Delegate=yes "$@"; }
open spillway cluster up --dir /var/tmp/cluster --hosts 3 --racks 3 --lend 400M --slab 4M --delay-us 0
open spillway run --memory 256M -- $JAVA
open spillway run --memory 256M --total 600M -- $JAVA
mkfifo /tmp/attached
open --unit sized --property MemoryMax=600M sh -c "touch /tmp/begun; read _ </tmp/attached; exec $JAVA" &
job=$!
until [ -e /tmp/begun ]; do sleep 0.2; done
spillway attach --announce --cgroup /sys/fs/cgroup/spillway.slice/sized.scope --memory 256M >/tmp/attached &
wait $job
"""


def test_it_starts_under_run_and_with_a_resident_size():
    def furnish(root):
        install_program(SPILLWAY, root)
        (root / "root/scene.sh").write_text(SCENE)

    assert run_in_debian(["default-jre-headless"], furnish, "bash /root/scene.sh", seconds=900, memory="2G") == 0
