# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# stop_after_restart_with SOCKET [FIRST SOCKET]
stop_after_restart_with() {
  start_host
  if (($# > 1)); then
    systemctl stop spillway
    sed --in-place "1i socket = \"$2\"" "$config"
    systemctl start spillway
    export SPILLWAY_AGENT=$2
  fi
  start systemd-run --quiet --scope spillway run --memory 32M --total 100M -- puppet
  tell grow 48
  sed --in-place '/^socket/d' "$config"
  sed --in-place "1i socket = \"$1\"" "$config"
  systemctl restart spillway
  systemctl stop spillway
  ! swap_is_on || bug_shows "the service has stopped, and swap is on with $(ask out) of the job out"
  tell check
}
