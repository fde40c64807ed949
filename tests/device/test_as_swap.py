"""A device that holds its own host's swap."""

from pathlib import Path

import pytest

from harness import MIB
from harness.vm import run_in_vm

# The donors would only move the pages to another place in the same memory, so they lend nothing.
SWAP_TO_IT = """
for i in 1 2 3; do spillway lend --agent /var/tmp/cluster/host$i/agent.sock 0; done
spillway device --size 600M --nbd /tmp/nbd --swap &
until [ -S /tmp/nbd ]; do sleep 0.1; done
[ "$(cat /proc/$!/oom_score_adj)" = -1000 ] || exit
[ $(($(cut -d " " -f 9 /proc/$!/stat) & 0x180000)) = $((0x180000)) ] || exit  # PR_SET_IO_FLUSHER
nbd_attach /tmp/nbd /dev/nbd0
until [ -e /sys/block/nbd0/pid ] && mkswap /dev/nbd0; do sleep 0.1; done
swapon /dev/nbd0 || exit
for i in 1 2 3 4; do printf 'grow 70\\ncheck\\ncheck\\n' | puppet & programs="$programs $!"; done
for each in $programs; do wait $each || exit; done
! grep -q 'pswpin 0' /proc/vmstat
"""


@pytest.mark.guest
@pytest.mark.long
def test_programs_that_outgrow_their_host_are_swapped_to_it_and_back():
    assert run_in_vm(SWAP_TO_IT, modules=["nbd"], kernel_options="mem=256M") == 0


@pytest.mark.xfail(reason="bug 169: without --swap it does not lock its memory", strict=False)
def test_it_cannot_be_swapped_out_to_itself(start_cluster, start_device):
    device = start_device(start_cluster(hosts=3, slab="4M")[0], MIB)
    lines = Path(f"/proc/{device.process.pid}/status").read_text().splitlines()
    assert next(line for line in lines if line.startswith("VmLck")).split()[1] != "0"
