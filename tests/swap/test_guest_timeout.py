"""A guest that runs out of time leaves enough on its console to tell why."""

import re

import pytest

from harness.vm import run_in_vm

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
