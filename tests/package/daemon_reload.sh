# shellcheck shell=bash
# Follows under_systemd.sh.

# sizes_hold_after COMMAND...
sizes_hold_after() {
  start_host
  start systemd-run --quiet --scope --slice spillway.slice spillway run --memory 64M --total 100M -- puppet
  tell grow 72
  (($(ask out) > 0)) || fail "nothing is paged"
  "$@"
  sleep 2
  tell check
  if [ "$(ask grow 200)" = ok ]; then
    bug_shows "a job of 64 MiB, with a total of 100, has $(grep RssAnon "/proc/$(cat /tmp/pid)/status")"
  fi
  eventually grep --quiet "its total is" /tmp/log
}

# A scope as a login session is: `run` shares it with a shell.
callers_limits_hold_beside_other_processes() {
  start_host
  start systemd-run --quiet --scope --slice spillway.slice --unit session --property MemoryMax=500M --property MemorySwapMax=400M \
    --property CPUQuota=150% --property TasksMax=99 --property IPAddressDeny=any \
    sh -c 'spillway run --memory 64M --total 100M -- puppet; true'
  tell grow 72
  (($(ask out) > 0)) || fail "nothing is paged"
  systemctl daemon-reload
  local job limits
  job=/sys/fs/cgroup$(cut -d : -f 3 "/proc/$(cat /tmp/pid)/cgroup")
  limits=$(cat "$job"/../{memory.max,memory.swap.max,cpu.max,pids.max} | xargs)
  [ "$limits" = "$((500 << 20)) $((400 << 20)) 150000 100000 99" ] || fail "the job is under the limits $limits"
  timeout 5 bash -c ': </dev/tcp/127.0.0.1/7460' || fail "the agent does not listen"
  if timeout 5 bash -c "echo 0 >$job/cgroup.procs; : </dev/tcp/127.0.0.1/7460"; then fail "the job has escaped IPAddressDeny="; fi
  tell check
  [ "$(ask grow 200)" != ok ] || fail "the job has passed its total"
  eventually grep --quiet "its total is" /tmp/log
  eventually test ! -e "${job%/*}"
}

service_can_be_reloaded() {
  start_host
  start systemd-run --quiet --pipe --unit job --slice spillway.slice --property ExecReload=/bin/true spillway run --memory 64M -- puppet
  if ! systemctl reload job; then
    [[ $(systemctl show --property ExecReload job) == *status=219* ]] || fail "the reload failed in another way"
    bug_shows "systemd cannot start a command in the unit's cgroup"
  fi
  tell check
}

job_counts_towards_its_callers_unit() {
  start_host
  start systemd-run --quiet --scope --slice spillway.slice --unit session sh -c 'spillway run --memory 128M -- puppet; true'
  tell grow 100
  local charged
  charged=$(cat /sys/fs/cgroup/spillway.slice/session.scope/memory.current)
  ((charged > 90 << 20)) || bug_shows "the unit is charged only $charged bytes"
}
