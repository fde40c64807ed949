# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

has_given_up() { systemctl is-failed --quiet spillway && [ -z "$(systemctl list-jobs --no-legend 'spillway*')" ]; }

# stop_after_five_failed_starts SECONDS: systemd allows five starts in that time. Its default is 10.
stop_after_five_failed_starts() {
  echo "DefaultStartLimitIntervalSec=$1" >>/etc/systemd/system.conf
  systemctl daemon-reexec
  start_host
  start_service --property MemoryMax=32M
  tell grow 48
  echo 'lend = "256MB"' >>"$config"
  systemctl reset-failed
  systemctl restart spillway || true
  eventually has_given_up
  systemctl stop spillway
  ! swap_is_on || bug_shows "the stop has succeeded, and swap is on with $(ask out) of the job out"
  tell check
}
