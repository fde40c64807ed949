# shellcheck shell=dash
# Scenes on a kernel that cannot be swept, for test_unswept.py. They follow sweep.sh.
mount -t tmpfs tmpfs /sys/kernel/btf
forbid_pages_as_large_as_a_cluster
verdict=0

stored_bytes() { figures /var/tmp/cluster/host0 stored_bytes | tail -n 1; }
lacks_room() { spillway status --json | grep -qE 'waiting_for_room.: (true|1)'; }

note_if_many_are_dead() {
  say "$(stored_bytes) bytes are stored for $(bytes_of_slots) in use"
  [ "$(stored_bytes)" -le $(($(bytes_of_slots) * 9 / 8 + 2 * SLOT_CACHES)) ] || verdict=84
}

kill_one_of_two_in_one_area() {
  start_checker survivor hold anonymous 32 contained survivor taskset 1 &
  local starter=$!
  start_checker victim hold anonymous 32 contained victim taskset 1
  wait $starter
  kill_victim
  finish_checker victim 137
  sleep 30
  note_if_many_are_dead
  finish_checker survivor 0
  exit $verdict
}

sift_in_a_small_pool() {
  spillway run --memory 16M -- sieve 8 &
  local job=$!
  await "lacks_room || ! kill -0 $job || ! sleep 1"
  if lacks_room; then
    note_if_many_are_dead
    spillway swap off
  fi
  wait $job || fail "the job ended with $?"
  exit $verdict
}
