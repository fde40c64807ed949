# shellcheck shell=dash disable=SC2016,SC2154
# Containers with a limit and an allowance, from their owner or from `attach`. It follows scenes/common.sh.
job=$top/job
start_lone_host

# make_container LIMIT ALLOWANCE
make_container() {
  [ ! -d "$job" ] || await 'rmdir "$job"'
  mkdir "$job"
  echo "$1" >"$job/memory.max"
  echo "$2" >"$job/memory.swap.max"
}

await_margin() { await '[ "$(cat "$job/memory.high")" != max ]'; }
events() { awk -v name="$2" '$1 == name { print $2 }' "$job/$1"; }

expect_no_kill() {
  in_cgroup job unlimited "$@" && return
  [ "$(events memory.events oom_kill)" != 0 ] || fail "$* failed, and was not killed"
  bug_shows "$* was killed within its total"
}

# attach_with_total LIMIT TOTAL
attach_with_total() {
  make_container "$1" 0
  in_cgroup job unlimited sleep 600 &
  await '[ -n "$(cat "$job/cgroup.procs")" ]'
  spillway attach --cgroup "$job" --total "$2" &
  attach=$!
  await_margin
}

end_attach() {
  echo 1 >"$job/cgroup.kill"
  wait "$attach"
}

# Swap stands still until the whole overrun could be on its way there, so slow donors do no worse.
burst_while_writes_wait() {
  local server
  server=$(cat /run/spillway-swap/serving)
  kill -STOP "$server"
  (
    within 20 '[ "$(cat "$job/memory.swap.current")" -ge $((31 * MIB)) ]' || true
    kill -CONT "$server"
  ) &
  expect_no_kill burst private 140 1
  wait $!
}

burst_within_half_of_the_allowance_lives() {
  make_container 128M 32M
  await_margin
  burst_while_writes_wait
}

burst_within_its_total_lives() {
  attach_with_total 128M 144M
  burst_while_writes_wait
  end_attach
}

forked_reader_within_half_of_the_allowance_lives() {
  make_container 64M 48M
  await_margin
  expect_no_kill near_the_total snapshot 74
}

forked_reader_within_its_total_lives() {
  attach_with_total 64M 88M
  expect_no_kill near_the_total snapshot 74
  end_attach
}

container_with_unlimited_swap_is_watched() {
  make_container 66M max
  start_checker checker hold anonymous 70 in_cgroup job unlimited
  within 60 'spillway status --json | grep -q "job\""' || bug_shows "it is paged, and not listed"
  await_margin
  spillway doctor --cgroup "$job" | grep "is opted in" || fail "the doctor does not say that it is paged"
  finish_checker checker 0
  make_container 80M max
  start_checker checker hold anonymous 1 in_cgroup job/init.scope unlimited
  within 60 '[ "$(cat "$job/memory.high")" != max ]' || bug_shows "with its processes in an inner cgroup, it has no margin"
  say "a pod is no container"
  echo +memory >"$job/cgroup.subtree_control"
  echo 64M >"$job/init.scope/memory.max"
  await 'grep -q max "$job/memory.high" && ! grep -q max "$job/init.scope/memory.high"'
  finish_checker checker 0
}

hot_file_gets_the_margin_once_the_allowance_is_used_up() {
  head -c $((8 * MIB)) /dev/zero | tr '\0' x >/var/tmp/index
  sync
  echo 1 >/proc/sys/vm/drop_caches
  make_container 128M 32M
  await_margin
  start_job reader in_cgroup job unlimited sh -c 'exec near_the_total index 147 </var/tmp/index'
  await '[ -e /tmp/reader/settled ] || [ -s /tmp/reader/status ]'
  before=$(events memory.stat workingset_refault_file)
  high=$(cat "$job/memory.high") written=$(events memory.stat swapcached)
  end_job reader
  [ "$status" = 0 ] || fail "the reader ended with $status"
  again=$((($(events memory.stat workingset_refault_file) - before) / 256))
  [ "$high" = max ] || bug_shows "it keeps its margin, and read $again MiB of its 8 MiB again"
  # It has 4 MiB to spare. More than that can be written and still resident as the allowance fills: bug 2015.
  [ $again -le 12 ] || [ "$written" -le $((3 * MIB)) ] || exit 15
  [ $again -le 12 ] || bug_shows "it read $again MiB of its 8 MiB again"
}

hot_file_fits_beside_locked_memory() {
  head -c $((8 * MIB)) /dev/zero | tr '\0' x >/var/tmp/index
  fallocate -l 114M /var/tmp/locked
  sync
  echo 1 >/proc/sys/vm/drop_caches
  make_container 128M 256M
  await_margin
  in_cgroup job unlimited lock_file /var/tmp/locked /tmp/locked &
  await '[ -e /tmp/locked ]'
  start_job reader in_cgroup job unlimited sh -c 'exec near_the_total index 1 </var/tmp/index'
  await '[ -e /tmp/reader/settled ] || [ -s /tmp/reader/status ]'
  before=$(events memory.stat workingset_refault_file)
  end_job reader
  [ "$status" = 0 ] || fail "the reader ended with $status"
  again=$((($(events memory.stat workingset_refault_file) - before) / 256))
  [ $again -le 12 ] || bug_shows "it read $again MiB of its 8 MiB again"
}

# Node.js, for one, takes the lesser of memory.max and memory.high for its limit.
program_reads_the_limit_that_its_owner_gave() {
  make_container 512M 512M
  in_cgroup job unlimited sleep 2
  high=$(cat "$job/memory.high")
  [ "$high" = max ] || [ "$high" -ge $((512 * MIB)) ] || bug_shows "it reads $((high / MIB)) MiB of 512"
}
