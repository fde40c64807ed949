# shellcheck shell=dash disable=SC2016,SC2154
# Swap is full, and a job is frozen for that. One of its processes is stopped under a debugger, and is sent SIGTERM. In the
# control it is not sent that.
start_agent() {
  sed -i 's/^swap_size.*/swap_size = "64M"/' /var/tmp/host/agent.toml
  spillway agent --config /var/tmp/host/agent.toml 2>>/var/tmp/host/agent.log &
  await "spillway status >/dev/null && [ -e /run/spillway-swap/on ]"
}
start_lone_host
start_job job spillway run --memory 32M --total 900M -- sh -c 'sleep 999 & echo $! >sleeper; until [ -e go ]; do sleep 1; done
  for _ in $(seq 24); do dd if=/dev/zero of=/dev/null bs=32M count=1000000 & done; wait'
await '[ -s /tmp/job/sleeper ]'
sleeper=$(cat /tmp/job/sleeper)
strace -o /dev/null -p "$sleeper" &
await '! grep -q "^TracerPid:.0$" /proc/$sleeper/status'
kill -STOP "$sleeper"
await 'grep -q "^State:.t" /proc/$sleeper/status'
touch /tmp/job/go
await "spillway status | grep -q 'waiting for swap'"
cgroup=$(echo "$top"/spillway-*)
await 'grep -q "frozen 1" "$cgroup/cgroup.events"'
before=$(cat "$cgroup/memory.current")
is_control || kill -TERM "$sleeper"
! within 80 '[ "$(cat "$cgroup/memory.current")" -gt $((before + 24 * MIB)) ]' || bug_shows "it has grown from $before to $(cat "$cgroup/memory.current")"
say "from $before to $(cat "$cgroup/memory.current")"
[ ! -s /tmp/job/status ] || fail "it has ended: $(cat /tmp/job/output)"
