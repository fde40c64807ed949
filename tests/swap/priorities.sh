# shellcheck shell=dash
# The scene of test_priorities.py. It follows shortage.sh, in a guest with over 4 GiB available.

# The scheduling policies that the areas' threads have: 0 is ordinary, and 2 is real-time.
area_policies() {
  awk '$2 == "(swap-area)" {print $41}' /proc/"$(cat /run/spillway-swap/serving)"/task/*/stat | sort -u | xargs
}

await_policy() { await "[ \"\$(area_policies)\" = $1 ]"; }

priorities_follow_the_memory() {
  await_policy 0
  start_paging
  # Unlike a program, this takes the memory at once, even in an emulator.
  echo $((($(available_mib) - 150) / 2)) >/proc/sys/vm/nr_hugepages
  say "$(available_mib) MiB is available"
  await_policy 2
  eat_all_memory
  [ "$(area_policies)" = 2 ] || fail "an area's thread is not real-time on a host that is short"
  echo 0 >/proc/sys/vm/nr_hugepages
  finish_paging
  await_policy 0
}
