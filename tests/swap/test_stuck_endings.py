"""Writes that wait do not keep a killed job from ending, nor a cgroup from being removed."""

import pytest

from swap.guests import run_checks

pytestmark = pytest.mark.guest

NO_DISK = ["--set", 'engine = "swap"\ndisk_limit = "0"\nswap_areas = 1']
END = 'echo "script ended with status 0"; reboot -n -f'  # An orderly end could wait for the device.


@pytest.mark.parametrize("kernel, transport", [("6.12", "ublk"), pytest.param("6.1", "nbd", marks=pytest.mark.long)])
def test_a_job_that_is_killed_in_a_full_pool_ends(kernel, transport):
    """Bug 829."""
    commands = """
        mkdir /tmp/hog
        spillway run --memory 96M -- page_checker hold anonymous 320 /tmp/hog &
        await "spillway status | grep -q 'waiting for room' || ! sleep 1"
        program=$(pidof page_checker)
        is_stuck() { grep -q try_to_free_ /proc/$program/stack; }
        await "is_stuck && sleep 3 && is_stuck"
        kill -KILL $program
        await "! kill -0 $program"
    """ + END
    assert run_checks("jobs.sh", commands, kernel, [transport], cluster=[*NO_DISK, "--lend", "32M"], processors=2) == 0


@pytest.mark.parametrize("program, arguments", [
    pytest.param("page_out", "$(pidof page_checker)", id="advice"),
    pytest.param("dd", "if=/tmp/amount of=$top/job/memory.reclaim", id="reclaim")])
def test_a_killed_agent_that_was_paging_a_container_out_ends(program, arguments):
    """Bug 1473. The program stands in for its threads, which are caught there only by chance."""
    commands = f"""
        echo 90M >/tmp/amount
        echo never >/sys/kernel/mm/transparent_hugepage/enabled
        spillway run --memory 16M -- true
        start_checker job hold anonymous 100 in_cgroup job unlimited
        in_cgroup agent unlimited {program} {arguments} &
        await "spillway status | grep -q 'waiting for room' || ! sleep 1"
        agent=$(pidof {program})
        is_stuck() {{ grep -q rq_qos_wait /proc/$agent/stack; }}
        await "is_stuck && sleep 2 && is_stuck"
        kill -KILL $agent
        await "! kill -0 $agent"
    """ + END
    assert run_checks("jobs.sh", commands, "6.12", ["ublk"], cluster=[*NO_DISK, "--lend", "16M"], processors=2) == 0


def test_a_cgroup_that_is_being_reclaimed_from_can_be_removed():
    """Bug 830. The shell stands in for a thread of the agent's, which is caught there only by chance."""
    commands = """
        mkdir -p $top/ended
        echo 256M >$top/ended/memory.max
        start_puppet sh -c 'echo $$ >"$0/cgroup.procs" && yes | head -c 16777216 >/dev/shm/left; exec "$@"' $top/ended
        spillway attach --cgroup $top/ended 3>&- &
        await "is_listed ended"
        kill -STOP $(cat /var/tmp/cluster/host[1-9]/agent.pid)
        ends_with 0
        (trap : USR1; echo 16M >$top/ended/memory.reclaim) &
        reclaimer=$!
        is_stuck() { grep -q rq_qos_wait /proc/$reclaimer/stack; }
        await "is_stuck && sleep 2 && is_stuck"
        say "removing a plain folder, which fails no writes (bug 2027)"
        mkdir /other
        truncate -s 8M /other.img && mke2fs -F /other.img >/dev/null
        modprobe loop && mount -t ext4 -o loop /other.img /other
        mkdir /other/empty
        fsfreeze --freeze /other
        rmdir /other/empty &
        sleep 4
        grep -q '^State:.D' /proc/$!/status || fail "rmdir did not wait"
        fsfreeze --unfreeze /other
        ! dmesg | grep Write-error || fail "writes have failed"
        kill -USR1 $reclaimer
        say "removing it"
        (rmdir $top/ended && touch /tmp/removed) &
        await "[ -e /tmp/removed ]"
        say "it has gone"
    """ + END
    assert run_checks("jobs.sh", commands, "6.12", ["ublk", "loop"], cluster=NO_DISK, processors=2) == 0


@pytest.mark.long
def test_a_killed_reader_fails_no_writes():
    """Bug 1171. It waits for silent donors, as the writes do."""
    commands = """
        spillway run --memory 16M -- sh -c 'yes | head -c 40000000 >/dev/shm/file; touch /tmp/written; sleep 999' &
        await "[ -e /tmp/written ] && grep -q '^Writeback: *0' /proc/meminfo"
        kill -STOP $(cat /var/tmp/cluster/host[1-9]/agent.pid)
        cat /dev/shm/file >/dev/null &
        reader=$!
        mkdir /tmp/hog
        spillway run --memory 32M -- page_checker hold anonymous 120 /tmp/hog &
        await "grep -q shmem_swapin /proc/$reader/stack && [ -e /run/spillway-swap/unreachable ]"
        await "grep -q '^Writeback: *[1-9]' /proc/meminfo"
        kill -KILL $reader
        sleep 10
        grep -q shmem_swapin /proc/$reader/stack || fail "it did not wait"
        ! dmesg | grep Write-error || fail "writes have failed"
    """ + END
    assert run_checks("jobs.sh", commands, "6.12", ["ublk"], cluster=NO_DISK, processors=2) == 0


@pytest.mark.long
@pytest.mark.parametrize("obstacle, lend", [
    pytest.param("kill -STOP $(cat /var/tmp/cluster/host[1-9]/agent.pid)", "256M", id="silent_donors"),
    pytest.param("await \"spillway status | grep -q 'waiting for room' || ! sleep 1\"", "32M", id="full_pool")])
def test_a_killed_job_ends_within_30_seconds_on_cgroup_v1(obstacle, lend):
    commands = """
        mkdir /tmp/hog
        spillway run --memory 96M -- page_checker hold anonymous 320 /tmp/hog &
        await "grep -q '^pswpout [1-9]' /proc/vmstat"
    """ + obstacle + """
        program=$(pidof page_checker)
        is_stuck() { grep -q try_to_free_ /proc/$program/stack; }
        await "is_stuck && sleep 3 && is_stuck"
        kill -KILL $program
        sleep 30
        verdict=0
        ! kill -0 $program || verdict=3
        echo "script ended with status $verdict"; reboot -n -f
    """
    status = run_checks("jobs.sh", commands, "6.1", ["nbd"], cluster=[*NO_DISK, "--lend", lend], processors=2)
    assert status == 0
