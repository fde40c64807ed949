# shellcheck shell=bash
# Follows under_systemd.sh.

# job_is_paged_after VERB...
job_is_paged_after() {
  start_host
  start systemd-run --quiet --scope --property Delegate=yes spillway run --memory 64M -- puppet
  tell grow 16
  for verb in "$@"; do systemctl "$verb" spillway; done
  eventually test -e /run/spillway-swap/on
  sleep 3
  if [ "$(ask grow 64)" != ok ] && somebody_was_oom_killed; then
    bug_shows "$(dmesg | grep 'Killed process')"
  fi
  tell check
}
