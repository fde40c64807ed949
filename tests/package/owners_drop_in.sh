# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

limit_in_unit_file() { echo MemoryMax=32M >>/etc/systemd/system/job.service; }
limit_by_property() { systemctl set-property job MemoryMax=32M; }

limit_by_edit() {
  mkdir /etc/systemd/system/job.service.d
  printf '[Service]\nMemoryMax=32M\n' >/etc/systemd/system/job.service.d/override.conf
}

# job_outlives SET_LIMIT COMMAND...
job_outlives() {
  cat >/etc/systemd/system/job.service <<END
[Service]
Slice=spillway.slice
ExecStart=sh -c '(until [ -e /run/go ]; do sleep 0.3; done; echo grow 64; sleep 1000) | puppet'
StandardOutput=truncate:/run/answer
END
  "$1"
  systemctl daemon-reload
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>"$config"
  systemctl restart spillway
  systemctl start job
  eventually status_says '.containers != []'
  touch /run/go
  eventually grep --quiet ok /run/answer
  "${@:2}"
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep 'Killed process')"
  systemctl is-active --quiet job
}

stop_and_reload() {
  systemctl stop spillway
  ! swap_is_on || fail "swap is still on"
  ! somebody_was_oom_killed || fail "the stop has killed"
  systemctl daemon-reload
  systemctl show job --property MemoryMax
}

raise_by_property() { systemctl set-property job MemoryMax=400M; }
raise_by_edit() { sed --in-place s/32M/400M/ /etc/systemd/system/job.service.d/override.conf; }

# later_limit_outlasts_a_reload RAISE: past the total of 256 MiB.
later_limit_outlasts_a_reload() {
  systemctl stop spillway
  "$1"
  systemctl daemon-reload
  local limit
  limit=$(systemctl show --value --property MemoryMax job)
  ((limit != 256 << 20)) || bug_shows "the reload has put the total back"
  ((limit == 400 << 20))
  systemctl start spillway
  eventually test ! -e /run/spillway-raised-units
  systemctl daemon-reload
  [ "$(systemctl show --value --property MemoryMax job)" = "$limit" ] || fail "$(systemctl cat job)"
}

# The owner's limit must come back once the job is paged again, and stay.
stop_reload_and_start() {
  stop_and_reload
  systemctl start spillway
  eventually test ! -e /run/spillway-raised-units
  for _ in before after; do
    [ "$(systemctl show --value --property MemoryMax job)" = $((32 << 20)) ] || fail "$(systemctl cat job)"
    systemctl daemon-reload
  done
  [ -z "$(find /etc/systemd /run/systemd -name '*-own.conf' -o -name 'zz-spillway-*')" ] || fail "a drop-in is left"
}
