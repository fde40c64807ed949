# shellcheck shell=bash
# Follows under_systemd.sh.

export XDG_RUNTIME_DIR=/run/user/0

# start_users_job NAME: a paged service of root's own systemd, with 32 MiB under a limit of 24 and a total of 64.
start_users_job() {
  mkdir /run/systemd/system/user@0.service.d
  printf '[Service]\nEnvironment=XDG_RUNTIME_DIR=%s\n' $XDG_RUNTIME_DIR >/run/systemd/system/user@0.service.d/folder.conf
  systemctl daemon-reload
  systemctl start user@0
  start_host
  systemd-run --user --quiet --unit "$1" --property MemoryMax=24M \
    sh -c '(until [ -e /run/go ]; do sleep 0.3; done; echo grow 32; sleep 1000) | puppet >/run/answer'
  systemd-run --quiet spillway attach --total 64M --cgroup "/sys/fs/cgroup$(systemctl --user show "$1" --value --property ControlGroup)"
  eventually status_says '.containers != []'
  touch /run/go
  eventually grep --quiet --no-messages ok /run/answer
}

# system_unit_outlives_stop_beside NAME: the system's job.service has no limit, and is not paged.
system_unit_outlives_stop_beside() {
  start_users_job "$1"
  systemd-run --quiet --unit job sh -c '(echo grow 100; sleep 1000) | puppet >/run/bystander'
  eventually grep --quiet --no-messages ok /run/bystander
  systemctl stop spillway
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep -E 'oom_memcg|Killed process')"
  systemctl is-active --quiet job
}

users_job_outlives_stop_and_reload() {
  start_users_job job
  systemctl stop spillway
  ! somebody_was_oom_killed || fail "the stop has killed"
  systemctl --user daemon-reload
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep -E 'oom_memcg|Killed process')"
}
