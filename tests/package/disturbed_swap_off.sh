# shellcheck shell=bash
# Follows under_systemd.sh.

job=/sys/fs/cgroup/spillway.slice/job.scope

start_paged_unit() {
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl restart spillway
  start systemd-run --quiet --scope --unit job --slice spillway.slice --property MemoryMax=32M puppet
  eventually status_says '.containers != []'
  tell grow "$1"
}

job_is_intact() {
  if [ "$(ask check)" != ok ] && somebody_was_oom_killed; then
    bug_shows "$(dmesg | grep 'Killed process')"
  fi
  tell check
}

# unit_survives_stop_beside COMMAND...: it runs while the pages are coming home.
unit_survives_stop_beside() {
  local stop resident=0
  start_paged_unit 220
  systemctl stop spillway &
  stop=$!
  until ((resident > 40 << 20)); do
    sleep 0.02
    read -r resident <$job/memory.current
  done
  "$@"
  cat /proc/swaps
  wait $stop || true
  job_is_intact
}

# unit_survives_reload_after SIGNAL: `swap off` gets it once it has begun to let go of the containers.
unit_survives_reload_after() {
  local off
  start_paged_unit 64
  spillway swap off &
  off=$!
  until [ -e /run/spillway-swap/closed ] || [ ! -e /proc/$off ]; do :; done
  read -r -t 0.08 <&6 || true
  kill "-$1" $off
  wait $off || echo "swap off gave $?"
  eventually test ! -e /run/spillway-swap/settings
  tell check
  systemctl show --property MemoryMax job.scope
  systemctl daemon-reload
  job_is_intact
}
