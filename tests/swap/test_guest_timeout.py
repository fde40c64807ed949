"""A guest that fails, or runs out of time, leaves enough to tell why."""

import re

import pytest

from harness.vm import run_in_vm
from swap.guests import run_checks

pytestmark = pytest.mark.guest


def test_every_processor_and_task_is_shown(capsys):
    with pytest.raises(RuntimeError, match="had not finished"):
        run_in_vm("dmesg -n 1; mkfifo /tmp/never; for _ in $(seq 300); do /bin/cat /tmp/never & done; wait",
                  seconds=60, kernel="7.x", processors=2, cluster=None)
    console = capsys.readouterr().out
    assert "task:init" in console and "messages dropped" not in console
    assert re.search(r"task:cat +state:S(?:(?!task:).)* fifo_open\+", console, re.DOTALL)
    for processor in (0, 1):
        assert f"NMI backtrace for cpu {processor}" in console
        assert re.search(rf"^CPU#{processor}\n(?:.*\n){{4}}RIP=", console, re.MULTILINE)


def test_a_failure_names_the_check_the_values_and_the_last_warning():
    status = run_checks("jobs.sh", """
usleep() { :; }
counts_to_two() {
  mkdir /var/tmp/host
  echo "2027-01-01T00:00:00.000 agent warning: a donor is silent" >/var/tmp/host/agent.log
  count=1
  await '[ $count = 2 ]'
}
counts_to_two""", "6.12", [], cluster=None, processors=1)
    with pytest.raises(AssertionError, match=r"^assert 1 .* in counts_to_two; .*count = 2 ]; saw .* 1 .=. 2 .*is silent"):
        assert status == 0
