# shellcheck shell=dash disable=SC2154
# Scenes for test_wrong_kills.py. They follow real_host.sh and shortage.sh.

counter() { awk -v name="$1" '$1 == name {print $2}' /proc/vmstat; }

# Bug 820. The ballast leaves less available than the watchdog calls exhausted.
page_cache_is_recycled() {
  truncate -s 400M /var/tmp/input1 /var/tmp/input2 /var/tmp/input3 /var/tmp/input4
  start_checker ballast hold anonymous $(($(available_mib) - 150)) killable 0 in_closed_cgroup ballast unlimited
  for part in 1 2 3; do
    [ "$(available_mib)" -le 36 ] ||
      start_checker rest$part hold anonymous $(($(available_mib) - 30)) killable 0 in_closed_cgroup ballast unlimited
  done
  say "$(available_mib) MiB is available"
  local readers=
  for input in /var/tmp/input?; do
    timeout 12 sh -c "while :; do cat $input; done >/dev/null" &
    readers="$readers $!"
  done
  for reader in $readers; do wait "$reader" || true; done
  finish_checker ballast 0
}

# Bug 821.
pages_of_zeros_leave() {
  killable 0 spillway run --memory 2G -- memory_habits zeros $(($(available_mib) + 600)) || fail "the job was killed"
  [ "$(counter swpout_zero)" -gt 0 ] || fail "no page has left"
}

# Bug 823.
a_hog_has_no_main_thread() {
  start_checker small hold anonymous 24 killable 0 spillway run --memory 64M --
  ! killable 0 in_closed_cgroup hog unlimited memory_habits leaderless 1000 || fail "the hog has lived"
  report_kills
  finish_checker small 0
}
