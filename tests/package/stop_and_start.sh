# shellcheck shell=bash
# Follows under_systemd.sh.

# job_is_paged_after ENGINE VERB...
job_is_paged_after() {
  start_host "$1"
  start systemd-run --quiet --scope --property Delegate=yes spillway run --memory 64M -- puppet
  tell grow 16
  for verb in "${@:2}"; do systemctl "$verb" spillway; done
  [ "$1" != swap ] || eventually test -e /run/spillway-swap/on
  sleep 3
  if [ "$(ask grow 64)" != ok ] && somebody_was_oom_killed; then
    bug_shows "$(dmesg | grep 'Killed process')"
  fi
  tell check
}
