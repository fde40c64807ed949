# shellcheck shell=bash
# Follows under_systemd.sh.

# restart_job MIB [LINE]
restart_job() {
  cat >/etc/systemd/system/job.service <<END
[Service]
ExecStart=sh -c '(echo grow $1; sleep 1000) | puppet'
StandardOutput=truncate:/run/answer-$1
${2:-}
END
  systemctl daemon-reload
  systemctl restart job
  eventually grep --quiet --no-messages ok "/run/answer-$1"
}

# unlimited_run_survives VERB
unlimited_run_survives() {
  start_host
  restart_job 16 MemoryMax=32M
  systemd-run --quiet spillway attach --cgroup /sys/fs/cgroup/system.slice/job.service --total 256M
  eventually status_says '.containers != []'
  systemctl stop spillway
  restart_job 64
  systemctl "$1" spillway
  sleep 15
  if somebody_was_oom_killed; then bug_shows "$(dmesg | grep -E 'memory: usage|Killed process')"; fi
  systemctl is-active job
}
