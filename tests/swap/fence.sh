# shellcheck shell=dash disable=SC2154
# Scenes for test_host.py. The host has no peers, so its pages go to local disk.
switch_file=memory.swap.max
[ "$limit_file" = memory.max ] || switch_file=memory.swappiness

# make_parent NAME
make_parent() {
  mkdir "$top/$1"
  [ "$limit_file" != memory.max ] || echo +memory >"$top/$1/cgroup.subtree_control"
}

# outgrow STATUS WRAPPER...: a program needs more than the limit of 16 MiB that the wrapper sets.
outgrow() {
  local status="$1"
  shift
  start_checker job hold anonymous 20 "$@"
  finish_checker job "$status"
}

is_not_paged() { outgrow 137 in_cgroup "$1" 16; }
is_paged() { outgrow 0 in_cgroup "$1" unlimited spillway run --memory 16M --; }
list_switches() { grep . "$top"/old/*/$switch_file "$top/old/$switch_file" /proc/sys/vm/swappiness; }

make_strangers() {
  make_parent old
  mkdir "$top/old/stranger" "$top/old/caller" "$top/old/never" "$top/old/little"
  echo 0 >"$top/old/never/$switch_file"
  echo 8192 2>/dev/null >"$top/old/little/$switch_file" || echo 7 >"$top/old/little/$switch_file"
  list_switches >/tmp/switches
}

# On version 1. On version 2 the owners close their cgroups: see owners_limits.sh.
only_containers_are_paged() {
  start_lone_host

  is_not_paged old/stranger
  make_parent new
  sleep 1
  is_not_paged new/stranger
  is_paged old/caller

  say "beside a container, and across a restart"
  start_checker container hold anonymous 20 in_cgroup old/caller unlimited spillway run --memory 16M --
  is_not_paged old/stranger
  kill -KILL "$(cat /var/tmp/host/agent.pid)"
  is_not_paged old/stranger
  start_agent
  sleep 1
  is_not_paged old/stranger
  finish_checker container 0
  sleep 1
  is_not_paged old/later
  rmdir "$top/old/later"

  spillway swap off
  list_switches | diff /tmp/switches - || fail "the settings are not as they were"
  cmp "$top/new/stranger/$switch_file" "$top/old/$switch_file" || fail "a new cgroup stays closed"
  is_paged old/caller
  is_not_paged old/stranger
  stop_host
}

a_modelled_host_changes_no_stranger() {
  start_lone_host "modelled = true" &
  await "spillway status >/dev/null"
  is_paged old/caller
  list_switches | diff /tmp/switches - || fail "the settings have changed"
  ! grep -q oom- /proc/"$(cat /run/spillway-swap/serving)"/task/*/comm || fail "it has a watchdog"
  stop_host
}

swap_off_names_a_full_cgroup() {
  start_lone_host "page_whole_host = true"
  start_checker stranger hold anonymous 40 in_cgroup old/stranger 100
  # Unlike a lower memory.max, this never kills.
  [ "$limit_file" != memory.max ] || await "echo 8M >$top/old/stranger/memory.high
    [ \$(cat $top/old/stranger/memory.current) -lt 9000000 ] && echo max >$top/old/stranger/memory.high"
  echo 24M >"$top/old/stranger/$limit_file"
  ! spillway swap off 2>/tmp/refusal || fail "the swap went off"
  cat /tmp/refusal
  grep -q "cgroup $top/old/stranger has .* raise its $limit_file" /tmp/refusal || fail "no remedy"
  echo 100M >"$top/old/stranger/$limit_file"
  stop_host
  finish_checker stranger 0
}

# doctor_says PATTERN
doctor_says() {
  spillway doctor >/tmp/findings || true # It has no peers.
  grep -q "$1" /tmp/findings || fail "the doctor does not say $1: $(cat /tmp/findings)"
}

the_doctor_checks_the_swap() {
  start_lone_host
  server=$(cat /run/spillway-swap/serving)
  doctor_says "^ok  *swap .*OOM killer, and watched"
  cat /tmp/findings
  ! grep -E 'ptrace|userfaultfd|core dump|^(warn|FAIL) +(swap|kernel|privileges|cgroups)' /tmp/findings ||
    fail "the doctor complains"

  dd if=/dev/zero of=/var/tmp/own-swap bs=1M count=4 2>/dev/null
  mkswap /var/tmp/own-swap
  swapon /var/tmp/own-swap
  echo 1000000 1000000 1000000 >/proc/sys/net/ipv4/tcp_mem
  echo 0 >"/proc/$server/oom_score_adj"
  echo 900M >"$top/agent/$limit_file"
  is_v2 || doctor_says "warn.*own swap is closed"
  for finding in "warn.*unread sockets" "FAIL.*can hang.*oom_score_adj" "warn.*server's cgroup"; do
    doctor_says "$finding"
  done
  kill -STOP "$server"
  kill -KILL "$(cat /run/spillway-swap/standby.pid)"
  doctor_says "FAIL.*has been stopped"
  spillway status | grep "has no standby" || fail "the status does not miss the standby"
  stop_host
  grep -q own-swap /proc/swaps || fail "the host's own swap is off"
}
