# shellcheck shell=dash disable=SC2016,SC2034
# Checks of swap, through `spillway run`, while its server fails. They follow guest.sh.

SWAP=/run/spillway-swap
CLUSTER=/var/tmp/cluster
DONORS="host1 host2 host3"
SIGBUS_STATUS=135

paged() {
  spillway run --memory 16M -- "$@"
}

pages_read() {
  awk '$1 == "pswpin" {print $2}' /proc/vmstat
}

expect_areas_on() {
  grep -q "^/dev/$1" /proc/swaps || fail "no area is on $1: $(cat /proc/swaps)"
}

expect_areas_removed_by() {
  nodes=$(awk '/^\/dev/ {print $1}' /proc/swaps)
  "$@" || fail "$* has failed"
  ! grep ^/dev /proc/swaps || fail "an area is still on"
  for node in ${nodes:?}; do
    await "[ ! -e $node ]"
  done
}

# await_successor PID: waits for a server other than that one, and for its standby.
await_successor() {
  former=$1
  await 'read -r server <$SWAP/serving && [ "$server" != "$former" ] &&
    read -r standby <$SWAP/standby.pid && [ "$standby" != "$server" ] && kill -0 "$standby"'
}

agent_of() {
  cat "$CLUSTER/$1/agent.pid"
}

pause_donors() {
  for host in $DONORS; do
    kill -STOP "$(agent_of "$host")"
  done
}

# restart_agent HOST PROGRAM [COMMAND...]: the command runs while the host has no agent.
restart_agent() {
  local host="$1" program="$2" agent
  shift 2
  agent=$(agent_of "$host")
  kill -9 "$agent"
  await "! kill -0 $agent"
  "$@"
  setsid "$program" agent --config "$CLUSTER/$host/agent.toml" >>"$CLUSTER/$host/agent.log" 2>&1 &
}

start_churning() {
  for kind in $KINDS; do
    start_checker "$kind" churn "$kind" 24 paged
  done
  await_successor none
}

# NBD sends a dead server's requests again up to 1.2 s after the next one serves. The checkers may get further
# before then, and meet such a page later, so that one wait spans two takeovers.
note_takeover() {
  [ "$1" != nbd ] || takeovers="${takeovers:-} $(cut -d ' ' -f 1 /proc/uptime)"
}

# survives_kills_and_an_upgrade TRANSPORT KILLS
survives_kills_and_an_upgrade() {
  local began seconds_to_fill # It is 13 on a quiet machine.
  say "four programs over their limits"
  began=$(date +%s)
  start_churning
  seconds_to_fill=$(($(date +%s) - began))
  expect_areas_on "$1"
  read_before=$(pages_read)
  say "$2 kills"
  for _ in $(seq "$2"); do
    await_progress
    note_takeover "$1"
    kill -9 "${server:?}"
    say "killed $server"
    await_successor "$server"
  done
  say "an upgrade"
  cp /bin/spillway /bin/spillway-next
  await_progress
  note_takeover "$1"
  restart_agent host0 /bin/spillway-next
  await_successor "$server"
  [ "$(readlink "/proc/$server/exe")" = /bin/spillway-next ] || fail "the server is not the new program"
  await_progress
  say "$(($(pages_read) - read_before)) pages came in meanwhile"
  [ $(($(pages_read) - read_before)) -gt $(($2 * 100)) ] || fail "that is too few"
  finish_churning
  expect_no_long_stall $((LONGEST_STALL_MS * seconds_to_fill / 13))
}

lose_all_pages() {
  pause_donors
  for host in $DONORS; do
    restart_agent "$host" spillway rm -r "$CLUSTER/$host"/disk/slabs-* "$CLUSTER/$host/slab-memory/slabs"
  done
}

# The victim's pages are on the donors, which all lose their memory and their disks. The
# bystander's are paged out afterwards, to the same areas.
lost_pages_harm_only_their_owner() {
  say "every copy of some pages is lost"
  start_checker victim hold anonymous 40 paged
  lose_all_pages
  start_checker bystander churn anonymous 24 paged
  finish_checker victim $SIGBUS_STATUS
  finish_checker bystander 0
}

kill_server_and_standby() {
  await_successor none
  kill -STOP "${standby:?}"
  kill -9 "$server" "$standby"
}

server_and_standby_die_together() {
  say "the server and its standby die together"
  start_checker holder hold anonymous 24 paged
  kill_server_and_standby
  finish_checker holder 0
}

# dead_areas_are_cleared STATUS: that of a program whose pages were out.
dead_areas_are_cleared() {
  say "the whole host's Spillway dies"
  start_checker orphan hold anonymous 24 paged
  kill -9 "$(agent_of host0)"
  kill_server_and_standby
  await "! kill -0 $server && ! kill -0 $standby"
  expect_areas_removed_by spillway swap recover
  finish_checker orphan "$1"
}

unreachable_pages_can_be_given_up() {
  start_checker stranded hold anonymous 24 paged
  pause_donors
  expect_areas_removed_by spillway swap off --force
  finish_checker stranded $SIGBUS_STATUS
  expect_no_kernel_warning
}

# check_server TRANSPORT KILLS
check_server() {
  survives_kills_and_an_upgrade "$@"
  lost_pages_harm_only_their_owner
  server_and_standby_die_together
  # Only a loop device cannot outlive all three.
  if [ "$1" = loop ]; then outcome=$SIGBUS_STATUS; else outcome=0; fi
  dead_areas_are_cleared $outcome
  expect_no_kernel_warning
}
