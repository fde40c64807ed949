# shellcheck shell=dash disable=SC2016,SC2154
# Cgroups as commit 2642cefe left them, with its records from records/. It follows real_host.sh and jobs.sh.
# The owners gave limits of 72 MiB, but 200 to `sized`, whose resident size is 72, and 80 to the pod.
CONTAINERS="jobs/found sized pod/container"

# leave_as_it_did CGROUP MEMORY_MAX MEMORY_SWAP_MAX
leave_as_it_did() {
  mkdir -p "$top/$1"
  echo "$2" >"$top/$1/memory.max"
  echo 72351744 >"$top/$1/memory.high"
  echo "$3" >"$top/$1/memory.swap.max"
  setfattr -n trusted.spillway -v "$(cat "/bin/${1#*/}.json")" "$top/$1"
  start_checker "${1#*/}" hold anonymous 80 in_cgroup "$1" unlimited
}

# It stops answering before it lets go of its pid file, and until then the next cannot start.
stop_agent() {
  local agent
  agent=$(cat /var/tmp/host/agent.pid)
  kill -TERM "$agent"
  await "! kill -0 $agent"
}

is_limited_to() { [ "$(cat "$top/$1/memory.max")" = $(($2 * MIB)) ]; }

mkdir "$top/jobs" "$top/pod"
echo +memory | tee "$top/jobs/cgroup.subtree_control" >"$top/pod/cgroup.subtree_control"
start_lone_host "attach_under = \"$top/jobs\"
metrics = \"127.0.0.1:7461\""
stop_agent

setfattr -n trusted.spillway.fence -v "$SPILLWAY_AGENT" "$top"
in_closed_cgroup stranger unlimited true
setfattr -n trusted.spillway.closed -v max "$top/stranger"
echo 176164864 >"$top/pod/memory.max"
setfattr -n trusted.spillway.pod -v 0sAAAABQAAAAAAEIAKAAAAAAAAAAUAAAAA "$top/pod"
leave_as_it_did jobs/found 603983872 746586112
leave_as_it_did sized 209715200 303038464
leave_as_it_did pod/container 167776256 255852544
drop_in=/run/systemd/system/found.service.d/zz-spillway.conf
mkdir -p ${drop_in%/*}
printf '# While Spillway pages %s\n[Service]\nMemorySwapMax=infinity\n' "$top/jobs/found" >$drop_in
echo max >"$top/jobs/found/memory.swap.max" # As a reload of systemd does with that.

start_agent
await "is_limited_to jobs/found 72 && is_limited_to pod/container 72 && is_limited_to pod 80"
await "grep -q max $top/stranger/memory.swap.max"
await "is_listed found && is_listed sized && is_listed a/b/container"
allowance=$((2 * 7 * 72 * MIB)) # Its total was eight times its limit.
grep -q -x "MemorySwapMax=$allowance" $drop_in || fail "a reload would leave a unit's swap without an end"
grep -q -x $allowance "$top/jobs/found/memory.swap.max" || fail "a unit's swap has no end"
is_limited_to sized 200 || fail "the limit above a resident size has changed"
[ "$(cat "$top/sized/memory.high")" -le $((72 * MIB)) ] || fail "the resident size has gone"
for page in metrics status; do
  await "wget -q -O /tmp/page http://127.0.0.1:7461/$page && grep -q 'name[=\":]*container\"' /tmp/page"
  ! grep a/b/ /tmp/page || fail "strangers can read the pod's name in /$page"
done
stop_agent
echo "metrics_show_pods = true" >>/var/tmp/host/agent.toml
start_agent
await "wget -q -O - http://127.0.0.1:7461/metrics | grep -q 'namespace=\"a\",pod=\"b\",container=\"container\"'"
say "they get room, and check their pages"
echo max >"$top/pod/memory.max"
for name in $CONTAINERS; do
  echo 200M >"$top/$name/memory.max"
done
spillway swap off
for name in $CONTAINERS; do
  finish_checker "${name#*/}" 0
done
grep -q -x "oom_kill 0" /proc/vmstat || fail "the kernel has killed"
