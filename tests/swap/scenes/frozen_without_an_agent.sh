# shellcheck shell=dash disable=SC2016,SC2154
# The agent is stopped while it has frozen a job to get a loan back. In the control the loan is not called.
start_lone_host "$LOANS"
start_job job spillway run --memory 32M -- sh -c 'until [ -e more ]; do sleep 1; done; exec page_checker churn anonymous 150 .'
await "spillway status | grep -q '128.0 MiB  fits'"
touch /tmp/job/more
await "has_filled_or_ended job"
agent=$(cat /var/tmp/host/agent.pid)
freezer=$(echo "$top"/spillway-*/cgroup.freeze)
if ! is_control; then
  spillway reclaim 1G &
  for _ in $(seq 2000); do
    read -r frozen <"$freezer"
    [ "$frozen" = 0 ] || break
    usleep 5000
  done
fi
kill "-$signal" "$agent"
await "! kill -0 $agent"
: >/tmp/job/progress
within 30 "[ -s /tmp/job/progress ]" || {
  grep -q 1 "$freezer" || fail "it stands still, though it is not frozen"
  bug_shows "it stays frozen"
}
