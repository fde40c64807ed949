# shellcheck shell=bash
# Follows under_systemd.sh.

# upgrade_with POSTINST: the unit has no drop-in, as under 0.1.0.
upgrade_with() {
  start_host
  start_service --property MemoryMax=32M --property MemorySwapMax=16M
  tell grow 64
  rm /run/systemd/system/job.service.d/zz-spillway.conf
  sh -c "${1/\#DEBHELPER\#/systemctl daemon-reload}" postinst configure 0.1.0
  [ "$(systemctl show --value --property MemorySwapMax job)" = infinity ] || fail "the reload has closed swap to it"
  tell check
}
