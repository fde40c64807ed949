# shellcheck shell=bash
# Follows under_systemd.sh.

# stop_after_lending SIZE: the size may be misspelt.
stop_after_lending() {
  start_host
  start_service --property MemoryMax=32M
  tell grow 48
  echo "lend = \"$1\"" >>/etc/spillway/agent.toml
  if ! systemctl restart spillway; then
    # Slow guests never reach systemd's limit on starts. The stop must come between two of them.
    mkdir /run/systemd/system/spillway.service.d
    printf '[Service]\nRestartSec=1h\n' >/run/systemd/system/spillway.service.d/rest.conf
    systemctl daemon-reload
    sleep 5
  fi
  systemctl stop spillway
  if swap_is_on; then bug_shows "the service is $(systemctl is-active spillway), and swap is on"; fi
  tell check
}
