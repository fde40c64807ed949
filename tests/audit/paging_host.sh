# shellcheck shell=dash disable=SC2016
# The audit's episodes that stall a machine's swap or lose its pages. They follow ../swap/guest.sh.

CLUSTER=/var/tmp/cluster
DONORS="host1 host2 host3 host4 host5"
SIGBUS_STATUS=135

on() { spillway "$2" --agent "$CLUSTER/$1/agent.sock" ${3:+"$3"}; }
figures() { on "$1" status --json | sed -n "s/.*\"$2\": \([0-9]*\).*/\1/p"; }
lent_by() { figures "$1" lent_bytes | head -n 1; }
is_zero() { [ "$(figures "$@" | sort -u)" = 0 ]; }

# start_puppet NAME: it checks and rewrites twice its limit, until it is told to stop.
start_puppet() {
  mkdir "/tmp/$1"
  mkfifo "/tmp/$1/answers"
  (
    set +e
    # shellcheck disable=SC2094 # It is a pipe.
    command_puppet "/tmp/$1" <"/tmp/$1/answers" |
      spillway run --memory 8M -- puppet >"/tmp/$1/answers" 2>"/tmp/$1/log"
    echo $? >"/tmp/$1/status"
  ) &
  await_a_round "$1"
}

command_puppet() {
  for command in pin "grow 16"; do echo "$command" && read -r _; done
  until [ -e "$1/stop" ]; do
    touch "$1/progress"
    for command in check write; do echo "$command" && read -r _ || return; done
  done
  echo check && read -r _
}

await_a_round() {
  rm -f "/tmp/$1/progress"
  await "[ -e /tmp/$1/progress ] || [ -s /tmp/$1/status ]"
}

# A puppet that meets a wrong byte ends with a status of its own.
finish_puppet() {
  cat "/tmp/$1/log"
  finish_checker "$@"
}

# while_the_host_is_paused COMMAND...
while_the_host_is_paused() {
  local pids
  pids=$(cat $CLUSTER/host0/agent.pid; echo; cat /run/spillway-swap/serving)
  echo "$pids" | xargs kill -STOP
  "$@"
  echo "$pids" | xargs kill -CONT
}

await_nothing_lent() {
  for host in $DONORS; do await '[ "$(lent_by "$host")" = 0 ]'; done
}

# An emulated donor may miss the deadline, to which the audit's devices hold a real one.
all_reclaim() {
  for host in $DONORS; do on "$host" reclaim 256M || true; done
  await_nothing_lent
}

a_silent_host_loses_nothing() {
  start_puppet silenced
  say "the host flaps"
  for milliseconds in 10 300 30 200 100 20 300 50 10 250 70 150; do
    while_the_host_is_paused usleep ${milliseconds}000
    usleep 100000
  done
  await_a_round silenced
  say "all donors reclaim from the silent host"
  while_the_host_is_paused all_reclaim
  await_a_round silenced
  say "they lend again"
  for host in $DONORS; do on "$host" lend 256M; done
  finish_puppet silenced 0
}

# restart_empty HOST...
restart_empty() {
  local agents
  agents=$(for host; do cat "$CLUSTER/$host/agent.pid" && echo; done)
  echo "$agents" | xargs kill -9
  for agent in $agents; do await "! kill -0 $agent"; done
  for host; do
    rm -rf "$CLUSTER/$host"/disk/slabs-* "$CLUSTER/$host/slab-memory/slabs"
    setsid spillway agent --config "$CLUSTER/$host/agent.toml" >>"$CLUSTER/$host/agent.log" 2>&1 &
  done
}

donors_by_load() {
  for host in $DONORS; do echo "$(lent_by "$host") $host"; done | sort -n | cut -d ' ' -f 2
}

# All but the emptiest donor die while pages move. That one cannot have a copy of every page.
lost_pages_are_never_wrong_ones() {
  say "the swap is made anew"
  spillway swap off # The next areas start with nothing on local disk.
  start_puppet victim
  say "many donors die"
  # shellcheck disable=SC2046 # A list of names.
  restart_empty $(donors_by_load | tail -n +2)
  finish_puppet victim $SIGBUS_STATUS
  ! is_zero host0 pages_lost || fail "the status owns up to no loss"
  say "a later program has all its pages"
  start_puppet later
  finish_puppet later 0
  await "is_zero host0 lost_bytes && is_zero host0 degraded_bytes"
}

check_paging_host() {
  a_silent_host_loses_nothing
  lost_pages_are_never_wrong_ones
  spillway swap off
  await_nothing_lent
  expect_no_kernel_warning
}
