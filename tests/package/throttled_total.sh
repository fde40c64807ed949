# shellcheck shell=bash
# Follows under_systemd.sh.

# job_runs_on_after_a_reload OPTION...: with those it is started. Its limit is its total.
job_runs_on_after_a_reload() {
  local cgroup=/sys/fs/cgroup/system.slice/job.service
  start_host
  start systemd-run --quiet --pipe --unit job --property MemoryMax=100M "$@" puppet
  systemd-run --quiet spillway attach --cgroup $cgroup --memory 20M
  eventually status_says '.containers != []'
  tell grow 40
  systemctl set-property job MemoryHigh=30M
  tell check
  systemctl stop spillway
  systemctl daemon-reload
  if [ "$(cat $cgroup/memory.high)" = $((30 << 20)) ]; then
    [ "$(PATIENCE=30 ask grow 10)" = ok ] || bug_shows "it is throttled at 30 MiB, with 40 resident and no swap"
  fi
  tell grow 10
  tell check
}
