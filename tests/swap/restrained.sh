# shellcheck shell=dash disable=SC2016,SC2154
# Scenes for test_restrained.py. They follow adviser.sh, waiting.sh and held_limits.sh.

# Bug 1160. The next agent cannot find the last one's guard.
one_guard_is_left_when_its_pid_file_has_gone() {
  start_run --memory 32M --total 128M
  perform "grow 56"
  first=$(guard)
  signal_agent KILL
  rm /var/tmp/cluster/host0/agent.sock.guard
  await '[ ! -e "/proc/$(cat /var/tmp/cluster/host0/agent.pid)/exe" ]'
  spillway agent --config /var/tmp/cluster/host0/agent.toml 2>>/var/tmp/cluster/host0/agent.log 3>&- &
  await 'grep -q fanotify.ino /proc/"$(guard)"/fdinfo/*'
  echo 0 >"$cgroup/memory.swap.max"
  echo 16M >"$cgroup/memory.max"
  await "[ ! -e /proc/$first/exe ]"
  perform check
  ends_with 0
}

# Bug 1161. Its handler takes a while, and needs no more memory.
waiting_job_can_handle_sigterm() {
  hog_swap
  cat >/tmp/job <<'END'
trap 'kill -KILL $child; exit 7' USR1
trap 'kill -STOP $child; for _ in 1 2 3 4 5 6; do read -r -t 1 _ <>/tmp/silence; done; kill -USR1 $$' TERM
echo $$ >/tmp/shell
page_checker hold anonymous 48 /tmp &
child=$!
while :; do wait; done
END
  mkfifo /tmp/silence
  spillway run --memory 16M --total 96M -- sh /tmp/job &
  job=$!
  await "[ -s /tmp/shell ]"
  cgroup=$(echo "$top"/spillway-"$job"-*)
  await 'is_paused && is_listed "waiting for swap" && sleep 2 && is_paused'
  kill -TERM "$(cat /tmp/shell)"
  await "! kill -0 $job"
  ends_with 7
}

# Bug 1093. The job fits its limit, but the names that it asks for push its pages into the last of the swap.
names_do_not_freeze_a_job_in_full_swap() {
  spillway run --memory 8M -- true
  mkdir "$top/hog"
  sh -c "$enter" "$top/hog" dd if=/dev/zero of=/dev/shm/hog bs=1M count=60
  await 'echo 1 >"$top/hog/memory.force_empty"; [ "$(cat "$top/hog/memory.usage_in_bytes")" -lt $MIB ]'
  spillway run --memory 32M -- sh -c 'cd /tmp
    page_checker hold anonymous 28 . &
    until [ -e filled ]; do sleep 1; done
    for round in $(seq 16); do mkdir $round && (cd $round && memory_habits names 1); done
    touch stop
    wait $!' &
  job=$!
  while kill -0 $job 2>/dev/null; do
    await "! is_frozen"
    sleep 1
  done
  ends_with 0
}

# Bug 463, on a host that has mounted both versions of cgroups.
frozen_job_can_be_killed_on_a_hybrid_host() {
  mkdir /sys/fs/cgroup/unified
  mount -t cgroup2 cgroup2 /sys/fs/cgroup/unified
  is_frozen() { cat /sys/fs/cgroup/*/spillway-frozen-*/*freeze* | grep -q -x -e FROZEN -e 1; }
  start_run --memory 16M --borrow-limit 8M --disk-limit 4M
  send "grow 32"
  await is_frozen
  echo 48M | tee "$cgroup/memory.memsw.limit_in_bytes" >"$cgroup/$limit_file"
  perform check
  send "grow 48"
  await stop_agent_if_job_is_frozen
  kill -KILL "$(cat "$cgroup/cgroup.procs")"
  await '! grep -q . "$cgroup/cgroup.procs"'
  signal_agent CONT
  ends_with 137
  await "! ls -d /sys/fs/cgroup/*/spillway-frozen-* >/dev/null"
}

# Bug 1194, on version 1. The stalled server keeps the loan from coming back.
job_is_thawed_when_the_agent_dies_during_a_call() {
  start_run --memory 16M
  perform "grow 8"
  await 'spillway status --json | grep -q "\"local_lent_bytes\": [1-9]"'
  perform "grow 48" check
  signal_server STOP
  spillway reclaim 1G 3>&- &
  await is_frozen
  signal_agent KILL
  signal_server CONT
  perform check
  ends_with 0
}
