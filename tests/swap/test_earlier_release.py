"""Running jobs, while the agent changes between this release and the one that still had the pager."""

import subprocess

import pytest

from harness.checks import KnownFailure, known_failure_if
from harness.debian import build_release
from swap.guests import run_checks

pytestmark = [pytest.mark.guest, pytest.mark.long, pytest.mark.timeout(1800)]

BUG_SHOWS = 40
COMMON = r"""
ask() { local answer; echo "$*" >&5; read -r -t 100 answer <&6 && echo "$answer"; }
trap '' PIPE
mkfifo /tmp/in /tmp/out
start_agent() {
  (exec 3>&- 5>&- 6<&- && in_closed_cgroup agent unlimited spillway agent --config /var/tmp/host/agent.toml) 2>>/var/tmp/host/agent.log &
  await "spillway status >/dev/null"
}
restart_as() {
  agent=$(cat /var/tmp/host/agent.pid)
  kill "$agent"
  await "! [ -e /proc/$agent/exe ]"
  mv "$1" /bin/spillway
  start_agent
  await "[ /proc/\$(cat /run/spillway-swap/serving)/exe -ef /bin/spillway ]"
  sleep 3
}
"""
GOING_BACK = rf"""
start_lone_host
await "[ -e /run/spillway-swap/on ]"
mkdir -p $top/jobs/job
echo +memory >$top/jobs/cgroup.subtree_control
echo 128M >$top/jobs/job/memory.swap.max
in_cgroup jobs/job 64 puppet </tmp/in >/tmp/out &
exec 5>/tmp/in 6</tmp/out
await "spillway status | grep -q ' job '"
[ "$(ask grow 68)" = ok ] || fail "the job cannot spill"
restart_as /bin/earlier
[ "$(ask grow 12 || true)" != ok ] || exit 0
grep -q '^oom_kill [1-9]' $top/jobs/job/memory.events || fail "the job has failed, and was not killed"
exit {BUG_SHOWS}
"""
UPGRADE = rf"""
mv /bin/spillway /bin/later
mv /bin/earlier /bin/spillway
start_lone_host
spillway run --memory 64M --total 128M -- puppet </tmp/in >/tmp/out &
exec 5>/tmp/in 6</tmp/out
[ "$(ask grow 90)" = ok ] || fail "the job cannot spill"
restart_as /bin/later
[ "$(ask grow 20)" = ok ] || fail "the job has ended within its total"
for _ in 130 150 170 190; do
  [ "$(ask grow 20 || true)" = ok ] || exit 0
  sleep 1
done
exit {BUG_SHOWS}
"""


@pytest.fixture
def earlier(tmp_path):
    subprocess.run(["dpkg-deb", "--extract", build_release()[1], tmp_path], check=True)
    return (tmp_path / "usr/bin/spillway").rename(tmp_path / "earlier")


@pytest.mark.parametrize("scene", [
    pytest.param(GOING_BACK, id="going_back", marks=pytest.mark.xfail(raises=KnownFailure, reason="bug 2028")),
    pytest.param(UPGRADE, id="upgrade", marks=pytest.mark.xfail(raises=KnownFailure, reason="bug 2152"))])
def test_a_job_keeps_its_terms(earlier, scene):
    status = run_checks("real_host.sh", COMMON + scene, "6.12", ["ublk"], cluster=None, programs=[earlier])
    known_failure_if(status == BUG_SHOWS)
    assert status == 0
