# shellcheck shell=dash disable=SC2016,SC2154
# Containers whose owner gives a limit and an allowance, as Docker and systemd do. It follows scenes/common.sh.
job=$top/job

# make_container LIMIT ALLOWANCE
make_container() {
  start_lone_host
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

burst_within_half_of_the_allowance_lives() {
  make_container 128M 32M
  await_margin
  for _ in 1 2 3; do expect_no_kill burst private 140 1; done
}

forked_reader_within_half_of_the_allowance_lives() {
  make_container 64M 48M
  await_margin
  expect_no_kill near_the_total snapshot 74
}

container_with_unlimited_swap_is_watched() {
  make_container 66M max
  start_checker checker hold anonymous 70 in_cgroup job unlimited
  within 10 'spillway status --json | grep -q "job\""' || bug_shows "it is paged, and not listed"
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
