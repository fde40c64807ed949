# shellcheck shell=dash disable=SC2016
# What test_renewal.py runs, after sweep.sh and unswept.sh.
HOST=/var/tmp/cluster/host0

few_are_dead() { [ "$(stored_bytes)" -le $(($(bytes_of_slots) * 9 / 8 + $1)) ]; }

# Bug 840. No limit warns of the pool's end, and the agent is paused until that has come.
fill_the_pool_with_dead_pages() {
  spillway run --memory 16M -- sieve 6 &
  job=$!
  await '[ "$(bytes_of_slots)" -gt 0 ]'
  kill -STOP "$(cat $HOST/agent.pid)"
  await "has_logged 'Page-outs will wait' || ! sleep 0.2"
}

finish_sifting() {
  kill -CONT "$(cat $HOST/agent.pid)"
  await "! kill -0 $job || ! sleep 0.2"
  wait $job || fail "the job ended with $?"
  expect_no_kernel_warning
}

# Bug 360.
a_container_ends_while_the_agent_is_away() {
  start_checker survivor hold anonymous 24 contained survivor taskset 1 &
  local starter=$! agent
  start_checker victim hold anonymous 24 contained victim taskset 1
  wait $starter
  await "[ \$(wc -w </run/spillway-swap/settled || echo 2) = 2 ]"
  agent=$(cat $HOST/agent.pid)
  kill -KILL "$agent"
  kill_victim
  finish_checker victim 137
  spillway agent --config $HOST/agent.toml 2>>$HOST/agent.log &
  await "has_logged 'were renewed'"
  await "few_are_dead $((2 * SLOT_CACHES)) || ! sleep 0.1"
  finish_checker survivor 0
}

# Bug 460.
the_limit_holds_throughout_without_an_agent() {
  local cgroup before
  start_checker job hold anonymous 64 contained job
  cgroup=$(dirname "$(find /sys/fs/cgroup -name memory.peak -path '*/spillway-*')")
  before=$(cat "$cgroup/memory.peak")
  kill -STOP "$(cat $HOST/agent.pid)"
  spillway swap renew
  kill -CONT "$(cat $HOST/agent.pid)"
  say "its peak was $before, and is $(cat "$cgroup/memory.peak")"
  [ "$(cat "$cgroup/memory.peak")" -le $((20 * 1024 * 1024)) ] || fail "that is too much"
  finish_checker job 0
}

# What is left of bug 840.
a_full_pool_is_renewed_without_an_agent() {
  fill_the_pool_with_dead_pages
  sleep 60
  [ "$(dmesg | grep -c 'Adding .* swap')" -gt "$AREAS" ] || verdict=3
  finish_sifting
  exit "$verdict"
}

# Bug 444. Only a renewal that has begun, and is too slow, is excused.
a_container_ends_beside_one_that_pages_hard() {
  start_checker survivor churn anonymous 40 contained survivor &
  local starter=$!
  start_checker victim hold anonymous 64 contained victim
  wait $starter
  kill_victim
  sleep 30
  note_if_many_are_dead
  if [ "$verdict" != 0 ] && ! has_logged 'were renewed'; then
    has_logged 'renewing the swap areas' || fail "no renewal has begun"
    verdict=3
  else
    verdict=0 # Any that are dead now are the survivor's own.
  fi
  finish_checker survivor 0
  exit $verdict
}
