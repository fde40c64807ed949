# shellcheck shell=bash
# Follows under_systemd.sh.

swap_is_on_once_the_service_has_started() {
  start_host
  systemctl stop spillway
  if swap_is_on; then fail "swap stayed on"; fi
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl start spillway
  swap_is_on || fail "a runtime may start containers now, and there is no swap"
}
