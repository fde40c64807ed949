# shellcheck shell=bash
# Follows under_systemd.sh.

pages_written() { awk '$1 == "pswpout" { print $2 }' /proc/vmstat; }
in_a_session() { systemd-run --quiet --scope --slice user.slice "$@"; }
run_a_job() { echo grow 48 check | in_a_session spillway run --memory 32M -- puppet >/dev/null; }

# expect_bystander_is_killed_unpaged SLICE
expect_bystander_is_killed_unpaged() {
  local before
  before=$(pages_written)
  if echo grow 32 | systemd-run --quiet --wait --pipe --slice "$1" --property MemoryMax=16M puppet; then
    fail "a bystander in $1 has outlived its limit"
  fi
  [ "$(pages_written)" = "$before" ] || fail "a bystander in $1 was paged"
}

# `cluster up` and `run` as the README has them.
a_trial_pages_no_bystander() {
  local trial=/var/tmp/trial up
  up=(spillway cluster up --dir "$trial" --hosts 4 --racks 4 --lend 256M --slab 4M)
  export SPILLWAY_AGENT=$trial/host0/agent.sock
  in_a_session "${up[@]}"
  run_a_job
  expect_bystander_is_killed_unpaged system.slice
  systemctl daemon-reload
  expect_bystander_is_killed_unpaged user.slice
  expect_bystander_is_killed_unpaged machine.slice
  run_a_job
  # Bug 2232.
  if spillway run --memory 32M -- true 2>/tmp/log; then fail "a job has left its caller's unit"; fi
  grep spillway.slice /tmp/log
  spillway cluster down --dir $trial
  grep --quiet --line-regexp max /sys/fs/cgroup/system.slice/memory.swap.max || fail "the host's services stay closed"

  echo "from a service"
  "${up[@]}"
  start spillway run --memory 32M -- puppet
  grep /checks.service/ "/proc/$(cat /tmp/pid)/cgroup" || fail "the job has left its caller's unit"
  expect_bystander_is_killed_unpaged user.slice
}
