# shellcheck shell=bash
# Follows under_systemd.sh.

# limit_outlasts_a_start COMMAND...: it runs while the job is paged.
limit_outlasts_a_start() {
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
  systemctl restart job
  systemctl start spillway
  eventually test ! -e /run/spillway-raised-units
  if [ "$(systemctl show --value --property MemoryMax job)" = $((16 << 20)) ]; then
    PATIENCE=10 ask grow 40 || true
    bug_shows "the agent has put the first limit back. $(dmesg | grep 'Killed process')"
  fi
  tell grow 64
  tell check
}
