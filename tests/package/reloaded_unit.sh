# shellcheck shell=bash
# Follows under_systemd.sh.

# stop_and_raise_after COMMAND...: it runs while the job is paged. The job's total is 48 MiB.
stop_and_raise_after() {
  mkfifo /run/in /run/out
  exec 5<>/run/in 6<>/run/out
  printf '[Service]\nExecStart=sh -c "exec puppet </run/in >/run/out"\nMemoryMax=16M\n' >/etc/systemd/system/job.service
  start_host
  systemctl start job
  systemd-run --quiet spillway attach --cgroup /sys/fs/cgroup/system.slice/job.service --total-multiple 3
  eventually status_says '.containers != []'
  tell grow 24
  "$@"
  systemctl stop spillway
  systemctl set-property job MemoryMax=400M
}

limit_outlasts_a_reload() {
  stop_and_raise_after "$@"
  tell grow 40
  systemctl daemon-reload
  if [ "$(systemctl show --value --property MemoryMax job)" = $((48 << 20)) ]; then
    bug_shows "the reload has put the total back. $(dmesg | grep 'Killed process')"
  fi
  tell check
}
