"""Each transport on each kernel, with a file behind it in place of a volume. See transports.sh."""

import shutil

import pytest

from swap.guests import MODULES, run_checks

pytestmark = pytest.mark.guest

KERNELS_OWN_TIMEOUT = 30


@pytest.mark.parametrize("kernel, transports, node", [
    ("6.12", MODULES, "/dev/ublkb"), ("6.1", ["nbd", "loop"], "/dev/nbd"), ("6.12", ["loop"], "/dev/loop")],
    ids=["ublk", "nbd", "loop"])
def test_the_best_transport_is_loaded_and_chosen(kernel, transports, node):
    assert run_checks("transports.sh", f"best_transport_is {node}", kernel, transports, cluster=None) == 0


@pytest.mark.alone
@pytest.mark.parametrize("kernel, transport, seconds_without_server", [
    *(("6.12", transport, 3) for transport in MODULES),
    *(pytest.param(kernel, transport, KERNELS_OWN_TIMEOUT + 5, marks=pytest.mark.long)
      for kernel, transport in [("6.1", "nbd"), *(("7.x", transport) for transport in MODULES)])])
def test_a_device_outlives_its_servers(kernel, transport, seconds_without_server):
    assert run_checks("transports.sh", f"check_transport {transport} {seconds_without_server}", kernel,
                      [transport], cluster=None) == 0


@pytest.mark.parametrize("kernel", ["6.12", pytest.param("7.x", marks=pytest.mark.long)])
def test_ublk_delivers_the_merged_reads_in_front_of_a_lost_page(kernel):
    assert run_checks("transports.sh", "create_device ublk; await_server; a_lost_page_among_eight_fails ...XXXXX",
                      kernel, ["ublk"], cluster=None) == 0


def test_nbd_gets_no_new_socket_while_the_kernel_still_reads_the_old():
    assert run_checks("transports.sh", "late_nbd_receiver_mixes_no_replies", "6.12", ["nbd"], cluster=None,
                      processors=2, programs=[shutil.which("chrt")], kernel_options="preempt=full oops=panic") == 0


def test_nbd_is_refused_in_a_pid_namespace():
    assert run_checks("transports.sh", "nbd_is_refused_where_its_receiver_is_hidden", "6.12", ["nbd"],
                      cluster=None) == 0
