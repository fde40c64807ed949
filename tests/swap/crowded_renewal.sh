# shellcheck shell=dash disable=SC2016
# What test_crowded_renewal.py runs, after sweep.sh and unswept.sh.
SLICE=/sys/fs/cgroup/slice

in_the_slice() {
  sh -c 'echo $$ >"$0/cgroup.procs" && echo $$ >/tmp/survivor/pid
    until [ -s /tmp/attached ] && [ -s /tmp/victim/pid ]; do sleep 0.1; done
    exec "$@"' $SLICE/job "$@"
}

slice_was_full() { [ "$(cat $SLICE/memory.peak)" -ge "$(cat $SLICE/memory.max)" ]; }

# Bug 1120.
a_neighbour_ends_in_a_nearly_full_pool() {
  local starter verdict=0
  echo +memory >/sys/fs/cgroup/cgroup.subtree_control
  mkdir -p $SLICE/job
  echo +memory >$SLICE/cgroup.subtree_control
  echo 16M >$SLICE/job/memory.max
  echo 17M >$SLICE/memory.max
  start_checker survivor hold anonymous 60 in_the_slice taskset 1 &
  starter=$!
  await '[ -s /tmp/survivor/pid ]'
  spillway attach --cgroup $SLICE/job --announce >/tmp/attached &
  await '[ -s /tmp/attached ]'
  start_checker victim hold anonymous 25 contained victim taskset 1
  wait $starter
  has_logged 'renewing the swap areas' || ! slice_was_full || fail "the slice was full before any renewal"
  kill_victim
  # Watched for a time, since it would also be right not to begin a renewal.
  for _ in $(seq 40); do slice_was_full || sleep 1; done
  say "the slice's peak is $(cat $SLICE/memory.peak)"
  grep -E "renew|try again|Page-outs will wait" /var/tmp/cluster/host0/*.log | head -n 20
  if slice_was_full; then
    has_logged 'renewing the swap areas' || fail "the slice was full without a renewal"
    verdict=3
  fi
  # The job gets room for all of its pages, and checks them.
  echo max >$SLICE/memory.max
  await 'spillway swap off'
  finish_checker survivor 0
  exit $verdict
}
