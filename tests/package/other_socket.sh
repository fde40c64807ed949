# shellcheck shell=bash
# Follows under_systemd.sh.

# stop_with_socket PATH
stop_with_socket() {
  start_host "socket = \"$1\""
  systemctl stop spillway
  if swap_is_on; then bug_shows "the service is $(systemctl is-active spillway), and swap is on"; fi
  journalctl --sync
  [[ $(journalctl --unit spillway) == *"holds nothing"* ]] || fail "the stop did not drain"
}
