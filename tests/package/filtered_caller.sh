# shellcheck shell=bash
# Follows under_systemd.sh.

# from_a_script JOB OPTION...: `run` shares a service with a shell.
from_a_script() {
  systemd-run --quiet --wait --pipe --slice spillway.slice "${@:2}" sh -c "spillway run --memory 32M -- $1; exit" </dev/null
}

# job_runs_under FILTER
job_runs_under() {
  local status=0
  from_a_script true --property "SystemCallFilter=$1" || status=$?
  ((status != 159)) || bug_shows "run has died of SIGSYS"
  ((status == 0)) || fail "the status is $status"
}

# job_keeps_the_ban_on_addresses_under FILTER: a job that is refused keeps it too.
job_keeps_the_ban_on_addresses_under() {
  echo ': </dev/tcp/127.0.0.1/7460' >/tmp/connect
  timeout 5 bash /tmp/connect || fail "the agent does not listen"
  if from_a_script "timeout 5 bash /tmp/connect" --property IPAddressDeny=any \
    --property "SystemCallFilter=$1" --property SystemCallErrorNumber=EPERM; then
    bug_shows "the job has escaped IPAddressDeny="
  fi
}
