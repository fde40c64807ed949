# shellcheck shell=dash disable=SC2016,SC2154
# A running program is moved to another cgroup, and then takes all of the host. In the control it starts there.
echo -1000 >/proc/self/oom_score_adj
killable() (echo 0 >/proc/self/oom_score_adj && "$@")
is_watched() { find /proc/"$(cat /run/spillway-swap/serving)"/fd -type l -exec readlink {} \; | grep -qx "$1"; }

start_lone_host "disk_limit = 0"
first=session
! is_control || first=hog
in_closed_cgroup hog unlimited true
mkfifo /tmp/commands
for _ in 1 2 3 4; do # The kernel's own killer is often first, and right.
  start_job hog killable in_closed_cgroup $first unlimited sh -c 'exec puppet </tmp/commands'
  exec 3>/tmp/commands
  echo "grow 1" >&3
  await "grep -q ok /tmp/hog/output"
  start_checker small hold anonymous 24 killable spillway run --memory 64M --
  await "is_watched /proc/$(pidof page_checker)/status"
  pidof puppet >"$top/hog/cgroup.procs"
  echo "grow 1000" >&3
  await "[ -s /tmp/hog/status ] || [ -s /tmp/small/status ]"
  end_job small
  if [ "$status" = 137 ]; then
    await "grep -q 'no page could leave: killed .*page_checker' /var/tmp/host/agent.log"
    bug_shows "the watchdog has killed the bystander"
  fi
  finish_checker small 0
  finish_checker hog 137
done
