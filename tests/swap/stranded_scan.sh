# shellcheck shell=dash disable=SC2016,SC2034
# For test_stranded_scan.py. It follows guest.sh.

CLUSTER=/var/tmp/cluster

pages_read() { awk '$1 == "pswpin" {print $2}' /proc/vmstat; }
lend() { spillway lend --agent "$CLUSTER/$1/agent.sock" "$2" >/dev/null; }
signal_holders() { kill "-$1" "$(cat $CLUSTER/host1/agent.pid)" "$(cat $CLUSTER/host2/agent.pid)"; }
most_reads_in_flight() { cat /sys/block/ublk*/inflight /sys/block/nbd*/inflight 2>/dev/null | awk '{print $1}' | sort -n | tail -n 1; }

# others_page_beside_a_stranded_job check|wander: all of that job's pages are on the first two donors.
others_page_beside_a_stranded_job() {
  lend host3 0
  lend host4 0
  { echo grow 128; yes "$1"; } | spillway run --memory 64M -- puppet_static >/dev/null &
  await '[ "$(pages_read)" -gt 10000 ] || ! sleep 0.2'
  # Not every moment of a scan has much reading ahead under way.
  for attempt in $(seq 12); do
    signal_holders CONT
    before=$(pages_read)
    await '[ "$(pages_read)" -gt $((before + 3000)) ]'
    signal_holders STOP
    sleep 1
    say "attempt $attempt: $(most_reads_in_flight) reads wait in one area"
    [ "$(most_reads_in_flight)" -lt 120 ] || break
  done
  another_job_pages
}

# With no reading ahead of ours. Each reader waits for a page of its own, and most of those are in one area.
others_page_beside_stranded_readers() {
  lend host3 0
  lend host4 0
  spillway run --memory 16M -- sh -c 'yes | head -c 40000000 >/dev/shm/file; touch /tmp/written; sleep 999' &
  await "[ -e /tmp/written ] && grep -q '^Writeback: *0' /proc/meminfo"
  signal_holders STOP
  for reader in $(seq 700); do
    [ "$(most_reads_in_flight)" -lt 127 ] || break
    dd if=/dev/shm/file of=/dev/null bs=4096 skip=$((reader * 8)) count=1 2>/dev/null &
  done
  another_job_pages
}

another_job_pages() {
  lend host3 256M
  lend host4 256M
  await 'spillway status | grep -q UNREACHABLE'
  mkdir /tmp/other
  spillway run --memory 16M -- page_checker hold anonymous 48 /tmp/other &
  touch /tmp/other/stop
  local other=$! moved="" deadline=0
  # Until it has ended, or no page has moved for 30 s.
  while kill -0 $other 2>/dev/null; do
    [ "$moved" = "$(grep ^pswp /proc/vmstat)" ] || moved=$(grep ^pswp /proc/vmstat) deadline=$(($(date +%s) + 30))
    [ "$(date +%s)" -lt $deadline ] || break
    usleep 200000
  done
  say "reads in flight: $(cat /sys/block/ublk*/inflight /sys/block/nbd*/inflight 2>/dev/null | xargs)"
  spillway status
  local verdict=0
  if kill -0 $other 2>/dev/null; then
    [ "$(most_reads_in_flight)" -ge 120 ] || fail "the other job waits, though the devices' queues have room"
    verdict=3
  fi
  signal_holders CONT
  wait $other || fail "the other job ended with $?"
  exit $verdict
}
