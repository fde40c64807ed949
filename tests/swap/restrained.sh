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
