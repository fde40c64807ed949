# shellcheck shell=dash
# What test_hazards_in_guests.py runs, after guest.sh.

# passes LIMIT_MIB PROGRAM NAME
passes() {
  say "$3"
  spillway run --memory "$1M" -- "$2" "$3" "$1" 2>/tmp/log || fail "$3 ended with $?: $(cat /tmp/log)"
  ! grep FAILED /tmp/log || fail "a process of $3 has failed"
}

# Compacting is for the whole machine, which no test may do to its own.
pages_survive_compaction() {
  while :; do echo 1 >/proc/sys/vm/compact_memory; done &
  spillway run --memory 16M -- rounds 32 20 &
  spillway run --memory 16M -- rounds 32 20
  wait $!
  grep -E 'pgmigrate_success [0-9]{4}' /proc/vmstat
}

server_outlasts_full_sockets() {
  scenes clients_send_more_than_the_limit 32 &
  spillway run --memory 32M -- scenes server_reads_late 32 || fail "it ended with $?"
}
