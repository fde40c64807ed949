# shellcheck shell=dash disable=SC2016,SC2154
# Swap is full, and a job is frozen for that. Its first process takes SIGTERM by sigwait(), and is sent one. In the control
# the signal goes to its child, which has a handler.
start_agent() {
  sed -i 's/^swap_size.*/swap_size = "64M"/' /var/tmp/host/agent.toml
  spillway agent --config /var/tmp/host/agent.toml 2>>/var/tmp/host/agent.log &
  await "spillway status >/dev/null && [ -e /run/spillway-swap/on ]"
}
start_lone_host
start_job job spillway run --memory 32M --total 900M -- small_init sh -c 'echo $$ >shell; trap exit TERM
  for _ in $(seq 24); do dd if=/dev/zero of=/dev/null bs=32M count=1000000 & done; wait'
await "spillway status | grep -q 'waiting for swap'"
cgroup=$(echo "$top"/spillway-*)
is_frozen() { grep -q "frozen 1" "$cgroup/cgroup.events"; }
await 'is_frozen && ! within 3 "! is_frozen"'
init=$(pidof small_init)
if is_control; then kill -TERM "$(cat /tmp/job/shell)"; else kill -TERM "$init"; fi
if ! within 60 '[ -s /tmp/job/status ]'; then
  ! grep -q '^ShdPnd:.*4000$' "/proc/$init/status" || bug_shows "the signal is still pending"
  fail "it has not ended"
fi
