"""A virtual machine may look like a physical one, and can be cloned all the same."""

import shutil

import pytest

from harness.vm import PROCESSOR
from swap.guests import run_checks

SCENE = r"""
! grep -q hypervisor /proc/cpuinfo || fail "the hypervisor shows"
mount -t tmpfs none /sys/class/dmi
mkdir /sys/class/dmi/id
echo 6c1f0a52-33d7-4e0b-9b52-0d6f5a7c2e11 >/sys/class/dmi/id/product_uuid
host=/var/tmp/cluster/host0
export SPILLWAY_AGENT=$host/agent.sock
sed -i '/^modelled/d' $host/agent.toml

restart_agent() {
  agent=$(cat $host/agent.pid)
  kill -9 "$agent"
  await "! [ -e /proc/$agent/exe ]"
  "$@"
  spillway agent --config $host/agent.toml >>$host/agent.log 2>&1 &
  echo $! >$host/agent.pid
  await "spillway status >/dev/null"
}
# All that a clone's agent finds is the record, from another boot.
become_a_clone() {
  kill -9 "$device"
  wait "$device" || true
  rm -r $host/agent.sock.enrolments
  sed -i 's/"boot":"[^"]*"/"boot":"earlier"/' $host/disk/enrolments/*
}
on_donor() { spillway status --json --agent /var/tmp/cluster/host1/agent.sock; }

restart_agent true
spillway device --size 4M --nbd /tmp/nbd &
device=$!
await "[ -S /tmp/nbd ]"
head -c 4096 /dev/urandom | nbdcopy - 'nbd+unix:///?socket=/tmp/nbd'
await "grep -q '\"donors\":\[\"[^\"]*\",\"' $host/disk/enrolments/*[0-9a-f]"
restart_agent become_a_clone
await "grep -q '; telling its' $host/agent.log"
grep 'seems to have died in a reboot' $host/agent.log || fail "it takes the original for dead"
await "on_donor | grep -q '\"retained_bytes\": *[1-9]'"
"""


@pytest.mark.guest
def test_its_clone_has_no_slab_deleted_unless_told_that_there_are_no_clones():
    assert run_checks("real_host.sh", SCENE, "6.12", ["ublk"], processor=f"{PROCESSOR},-hypervisor", processors=1,
                      programs=[shutil.which("nbdcopy")], cluster=["--hosts", 3, "--racks", 3]) == 0
