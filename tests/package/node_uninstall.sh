# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh. The DaemonSet's installer is in /root/node.

# As make-portable and `install` leave the node.
install_as_daemon_set() {
  mkdir --parents /opt/spillway/current/sbin /host
  mv /usr/bin/spillway /opt/spillway/current/sbin
  mv /usr/libexec/spillway/* /opt/spillway/current
  mv /lib/systemd/system/spillway*.service /etc/systemd/system
  sed --in-place -e 's|/usr/bin/spillway|/opt/spillway/current/sbin/spillway|' \
    -e 's|/usr/libexec/spillway|/opt/spillway/current|' /etc/systemd/system/spillway*.service /opt/spillway/current/host-swap
  ln --symbolic /opt/spillway/current/sbin/spillway /usr/local/bin
  mount --bind / /host
  systemctl daemon-reload
}

uninstall() { (cd /root && python3 -B -m node uninstall); }

# uninstall_leaves_no_swap_on SIGNAL: for the donors.
uninstall_leaves_no_swap_on() {
  install_as_daemon_set
  start_host
  start_service --property MemoryMax=24M
  tell grow 32
  systemctl set-property --runtime job MemoryMax=64M
  cat "$others"/host*/agent.pid | xargs kill -s "$1"
  uninstall || swap_is_on || fail "it has not uninstalled"
  if swap_is_on && [ ! -e /opt/spillway/current/sbin/spillway ]; then
    bug_shows "the program has been removed, and swap is on"
  fi
  cat "$others"/host*/agent.pid | xargs kill -s CONT
  tell check
  systemctl is-active --quiet spillway
  eventually uninstall
  ! swap_is_on || fail "swap is still on"
  tell check
}
