# shellcheck shell=dash
# What test_cgroup_v2.py runs in the guest. It defines the checks; the test appends calls to them.
set -e
cgroups=/sys/fs/cgroup
into_a_pipe="|/bin/busybox dd of=/tmp/piped bs=64k count=1 iflag=fullblock"

fail() {
  echo "FAILED: $*"
  exit 1
}

# eventually WHAT COMMAND...
eventually() {
  local what=$1
  shift
  for _ in $(seq 300); do
    if "$@"; then return; fi
    sleep 0.1
  done
  fail "waited in vain until $what"
}

hazard() {
  echo "hazard $1"
  spillway run --memory 32M -- hazards "$1" 32 || fail "$1 gave status $?"
}

# leaves_raised_limit_usable LIMIT COMMAND...: the kernel must not be left to throttle at LIMIT while
# the pager has raised that for a call to end.
leaves_raised_limit_usable() {
  local limit=$1 looks=0 high max folder
  shift
  "$@" &
  started=$!
  while kill -0 "$started" 2>/dev/null; do
    sleep 0.5
    looks=$((looks + 1))
    for folder in "$cgroups"/spillway*/ "$cgroups"/spillway*/*/; do
      if { read -r high <"$folder/memory.high" && read -r max <"$folder/memory.max"; } 2>/dev/null &&
        [ "$high" = "$limit" ] && [ "$max" != "$limit" ]; then
        [ "$looks" -lt 6 ] || fail "memory.high has stayed below the raised limit"
        continue 2
      fi
    done
    looks=0
  done
  wait "$started"
}

# start_puppet COMMAND...: sets $started, and talks to the puppet on descriptors 3 and 4.
start_puppet() {
  rm -f /tmp/to /tmp/from
  mkfifo /tmp/to /tmp/from
  "$@" </tmp/to >/tmp/from 2>/tmp/log &
  started=$!
  # The end of an earlier child interrupts the wait for a pipe's other end.
  until command exec 3>/tmp/to; do :; done
  until command exec 4</tmp/from; do :; done
  container=$cgroups$(cut -d: -f3 "/proc/$(ask pid)/cgroup")
}

ask() {
  echo "$*" >&3
  read -r answer <&4 || fail "no answer to $*: $(cat /tmp/log)" >&2
  echo "$answer"
}

tell() {
  [ "$(ask "$@")" = ok ] || fail "the puppet could not $*"
}

expect_paging_within() {
  tell grow 48
  tell check
  [ "$(ask out)" -ge $((16 << 20)) ] || fail "too few pages are out"
  [ "$(cat "$container/memory.max")" = "$1" ] || fail "memory.max is not the limit"
  grep -qx "oom_kill 0" "$container/memory.events" || fail "something was OOM-killed"
}

thread_limit_is_lifted() {
  start_puppet spillway run --memory 32M -- puppet
  tell no-threads
  expect_paging_within $((32 << 20))
  grep -Eq "^Max processes +0 +0 " "/proc/$(ask pid)/limits" || fail "its limit has changed"
}

killed_pager() {
  start_puppet spillway run --memory 32M -- puppet
  expect_paging_within $((32 << 20))
  tell churn
  sleep 1
  kill -9 "$started"
  eventually "the cgroup is removed" test ! -e "$container"
  if grep "wrong data" /tmp/log; then fail "a wrong byte was read"; fi
}

is_frozen_or_killed() {
  grep -qx "frozen 1" "$container/cgroup.events" || ! grep -qx "oom_kill 0" "$container/memory.events"
}

# The limit is large, since under a small one the throttle alone would hold the puppet for minutes.
paused_pager() {
  start_puppet spillway run --memory 600M -- puppet
  tell grow 400
  kill -STOP "$started"
  echo grow 240 >&3
  eventually "the container stops growing" is_frozen_or_killed
  kill -CONT "$started"
  read -r answer <&4 || fail "the puppet died while its pager was paused"
  tell check
}

# owner_pauses_meanwhile [COMMAND...]: runs the command just before the owner's pause.
owner_pauses_meanwhile() {
  start_puppet spillway run --memory 600M -- puppet
  tell grow 400
  kill -STOP "$started"
  echo grow 240 >&3
  eventually "the container stops growing" is_frozen_or_killed
  sleep 1
  "$@"
  if [ -z "${only_if_running:-}" ] || grep -qx 0 "$container/cgroup.freeze"; then
    echo 1 >"$container/cgroup.freeze"
  fi
  sleep 1
  kill -CONT "$started"
  sleep 5
  grep -qx 1 "$container/cgroup.freeze" || { echo "the pause has been undone"; exit 17; }
  echo 0 >"$container/cgroup.freeze"
  read -r answer <&4 || fail "the puppet died"
  tell check
}

stop_the_watchdog() {
  kill -STOP "$(pidof pager-watchdog)"
}

is_borrower() {
  spillway status --json | grep -Eq "\"pid\": ?$1\b"
}

# shellcheck disable=SC2016 # The inner shell expands these.
start_inside() {
  exec sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$@"
}

# has_core_limit PROCESS BYTES
has_core_limit() {
  grep -Eq "^Max core file size +$2 " "/proc/$1/limits"
}

attach_and_let_go() {
  echo "$into_a_pipe" >/proc/sys/kernel/core_pattern
  # shellcheck disable=SC3045 # Busybox has it.
  ulimit -S -c 8
  mkdir $cgroups/running
  echo 32M >$cgroups/running/memory.max
  start_puppet start_inside $cgroups/running puppet
  tell grow 8
  tell ring
  spillway attach --trust-io-uring --cgroup $cgroups/running 3>&- 4<&- &
  local pager=$!
  eventually "the agent lists the pager" is_borrower $pager
  expect_paging_within $((32 << 20))
  echo 12M >$cgroups/running/memory.high # As systemd does for MemoryHigh= when it reloads.
  eventually "memory.high is the pager's again" grep -qvx $((12 << 20)) $cgroups/running/memory.high
  tell unregister
  tell ring
  local puppet
  puppet=$(ask pid)
  has_core_limit "$puppet" 1 || fail "it may dump core into a pipe"
  echo 256M >$cgroups/running/memory.max
  tell check
  # With room to spare, that one gets no helper.
  eventually "a program that it starts may dump core" has_core_limit "$(ask spawn)" 4096
  kill $pager
  wait $pager || fail "attach gave status $?"
  [ "$(ask out)" = 0 ] || fail "pages are still out"
  [ "$(cat $cgroups/running/memory.high)" = max ] || fail "memory.high was not put back"
  has_core_limit "$puppet" 4096 || fail "RLIMIT_CORE was not put back"
  if grep "READS AS ZEROS" "/proc/$puppet/maps"; then fail "its core would bear a warning"; fi
  tell check
}

# A login session or a service: the caller's cgroup holds other processes, so cgroup v2 lets no
# child of it have a memory limit as it stands.
# The command's parent is its pager.
descriptor_limit_is_lifted() {
  local limits
  # shellcheck disable=SC2016
  limits=$(ulimit -n 512 && spillway run --memory 64M -- sh -c 'grep -h "open files" /proc/$$/limits /proc/$PPID/limits')
  [ "$(echo "$limits" | awk '{ printf "%s ", $5 }')" = "512 524288 " ] || fail "the limits are $limits"
}

run_from_a_busy_cgroup() {
  mkdir $cgroups/session
  echo $$ >$cgroups/session/cgroup.procs
  start_puppet spillway run --memory 32M -- puppet
  case $container in
    "$cgroups"/session/*) ;;
    *) fail "$container is not nested in the caller's cgroup" ;;
  esac
  expect_paging_within $((32 << 20))
  exec 3>&-
  wait "$started" || fail "run gave status $?"
  hazard write_then_read
  echo $$ >$cgroups/cgroup.procs
  rmdir $cgroups/session || fail "something was left in the caller's cgroup"
}

# A parent that forks while the cgroup is being listed must not seem to have left the container.
forks_while_being_listed() {
  start_puppet env STALL_TRIGGER=/tmp/stall LD_PRELOAD=/bin/libslow_listing.so \
    spillway run --memory 32M -- env -u LD_PRELOAD puppet
  tell grow 48
  touch /tmp/stall
  tell bare-forks
  rm /tmp/stall
  tell grow 32
  tell check
  exec 3>&- 4<&-
  wait "$started" || fail "run gave status $?"
  if grep "stays resident" /tmp/log; then fail "the pager lost track of the parent"; fi
}

has_limit() {
  [ "$(cat "$container/memory.max")" = "$1" ]
}

total_is_shown_and_enforced() {
  start_puppet spillway run --memory 32M --total 64M -- puppet
  expect_paging_within $((32 << 20))
  local seen
  seen=/proc/$(ask pid)/root$cgroups
  [ "$(cat "$seen/memory.max" "$seen/memory.high" | xargs)" = "$((64 << 20)) max" ] ||
    fail "the puppet does not see its total"
  echo grow 32 >&3
  wait "$started" || [ $? = 137 ] || fail "run gave another status than 137"
  grep "its total is" /tmp/log || fail "the puppet outlived its total"
}

loan_comes_and_goes() {
  local host=/var/tmp/lending/host0
  spillway cluster up --dir ${host%/*} --hosts 3 --racks 3 --lend 256M --slab 4M \
    --set "$(printf 'engine = "userfaultfd"\nlend_locally = "64M"\nloan_return_rate = "512M"')" >/dev/null
  start_puppet spillway run --agent $host/agent.sock --memory 32M -- puppet
  tell grow 20
  eventually "it has a loan" has_limit $((96 << 20))
  tell grow 28
  spillway reclaim --agent $host/agent.sock 1G || fail "the loan is not back"
  has_limit $((32 << 20)) || fail "the limit is still raised"
  tell check
  exec 3>&- 4<&-
  wait "$started" || fail "run gave status $?"
}

# crash_with_pattern PATTERN OPTION...: has the puppet dump core while pages are out.
crash_with_pattern() {
  echo "$1" >/proc/sys/kernel/core_pattern
  shift
  start_puppet spillway run --memory 32M "$@" -- sh -c 'ulimit -c unlimited; exec puppet'
  tell grow 48
  ask crash >/dev/null
  wait "$started" || true
}

# Here because the pattern is the whole machine's.
core_patterns() {
  crash_with_pattern "/var/tmp/%e-%p.%t"
  [ "$(du -m /var/tmp/puppet-* | cut -f1)" -ge 48 ] || fail "the core has holes: $(cat /tmp/log)"
  crash_with_pattern "$into_a_pipe"
  grep "is not to dump core" /tmp/log || fail "nothing was said of a banned core"
  [ ! -e /tmp/piped ] || fail "a core with zeros went into the pipe"
  spillway doctor | grep "will not dump core" || fail "doctor says nothing of the pipe"
  crash_with_pattern "$into_a_pipe" --partial-cores
  grep "has zeros for" /tmp/log || fail "nothing was said of a piped core"
  grep -q "READS AS ZEROS" /tmp/piped || fail "the piped core bears no warning"
}

large_read_during_a_pause() {
  start_puppet spillway run --memory 600M -- puppet
  tell grow 100
  kill -STOP "$started"
  echo load 600 >&3
  eventually "the container stops growing" is_frozen_or_killed
  kill -CONT "$started"
  read -r answer <&4 || fail "the puppet died while its pager was paused"
  eventually "its immunity has ended" grep -qx 0 "/proc/$(ask pid)/oom_score_adj"
}

uses_over() {
  [ "$(cat "$container/memory.current")" -gt "$1" ]
}

# As systemd does when it reloads. The container also begins as under the hook.
limit_is_rewritten_during_a_loan() {
  local host=/var/tmp/lending/host0 puppet
  spillway cluster up --dir ${host%/*} --hosts 3 --racks 3 --lend 256M --slab 4M \
    --set "$(printf 'engine = "userfaultfd"\nlend_locally = "128M"\nloan_return_rate = "512M"')" >/dev/null
  mkdir $cgroups/lent
  echo 64M >$cgroups/lent/memory.max
  start_puppet start_inside $cgroups/lent puppet
  puppet=$(ask pid)
  spillway attach --agent $host/agent.sock --cgroup $cgroups/lent --first-process "$puppet" 3>&- 4<&- &
  eventually "its huge pages are off" grep -Eq "^THP_enabled:.0" "/proc/$puppet/status"
  tell grow 40
  eventually "it has a loan" has_limit $((192 << 20))
  tell grow 60
  tell check
  uses_over $((80 << 20)) || fail "it does not use its loan"
  echo 64M >>"$container/memory.max"
  tell check
  grep -qx "oom_kill 0" "$container/memory.events" || fail "something was OOM-killed"
}
