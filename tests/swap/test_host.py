"""A host that is not modelled: whom it pages, and what the doctor makes of it. See fence.sh."""

import pytest

from swap.guests import HERE, run_checks

pytestmark = pytest.mark.guest


def play(script, scenes, kernel, transport):
    commands = (HERE / script).read_text() + "\n".join(scenes)
    return run_checks("real_host.sh", commands, kernel, [transport], cluster=None, memory="1G", processors=2)


@pytest.mark.parametrize("kernel, transport", [
    pytest.param("6.12", "ublk", id="v2"), pytest.param("6.1", "nbd", id="v1", marks=pytest.mark.repeats)])
def test_nothing_but_containers_is_paged(kernel, transport):
    scenes = ["make_strangers", "if ! is_v2; then only_containers_are_paged; fi", "a_modelled_host_changes_no_stranger",
              "swap_off_names_a_full_cgroup", "the_doctor_checks_the_swap"]
    assert play("fence.sh", scenes, kernel, transport) == 0
