# shellcheck shell=bash
# Follows under_systemd.sh, on a kernel that has no ublk.

# swap_is_soon_on COMMAND...: that comes first. The kernel's log tells a timeout from a slow guest.
swap_is_soon_on() {
  "$@"
  start_host
  for round in 1 2 3; do
    grep --quiet nbd /proc/swaps
    if dmesg | grep 'read@0,.*Runtime 30 seconds'; then bug_shows "in round $round, a read of a new device waited for its timeout"; fi
    systemctl stop spillway-swap
    systemctl start spillway
    eventually test -e /run/spillway-swap/on
  done
}

stop_udev() { systemctl stop systemd-udevd{,-control.socket,-kernel.socket}; }
