# shellcheck shell=dash
# What operators do to a swap in use. test_handling.py runs these after guest.sh.
contained() { spillway run --memory 8M --report /tmp/report -- "$@"; }
signal_donors() { cat /var/tmp/cluster/host[1-9]/agent.pid | xargs kill "-$1"; }
has_swap_off_processes() { cat /proc/[0-9]*/cmdline 2>/dev/null | tr '\0' ' ' | grep -q "spillway swap [o]ff"; }
areas() { awk 'NR > 1 { print $1 }' /proc/swaps; }

# Bug 371. The checker holds pages on donors, and a neighbour's writes wait for room.
swap_off_in_a_full_pool() {
  start_checker holder hold anonymous 10 contained
  mkdir /tmp/waiter
  (
    set +e
    spillway run --memory 8M -- page_checker hold anonymous 32 /tmp/waiter
    echo $? >/tmp/waiter/status
  ) &
  await "spillway status | grep -q 'waiting for swap'"
  spillway swap off || fail "swap off has failed"
  finish_checker holder 0
  finish_checker waiter 0
  grep -q '"peak_remote_bytes": [1-9]' /tmp/report || fail "the report has lost its peak"
}

# Bug 372.
swapoff_by_hand() {
  contained true
  areas | xargs swapoff
  spillway doctor | grep -q '^FAIL .*swapoff -a' || fail "doctor has not noticed"
  contained true
  [ "$(areas | wc -l)" = 2 ] || fail "a container has started without swap"
}

# Bug 372 too. With the donors paused, the kill is sure to come halfway.
swap_off_is_killed() {
  start_checker holder hold anonymous 10 contained
  signal_donors STOP
  spillway swap off &
  await_swapoff
  kill -KILL $!
  signal_donors CONT
  await "! has_swap_off_processes"
  [ -n "$(areas)" ] || fail "the areas went off after the command had been killed"
  finish_checker holder 0
}
