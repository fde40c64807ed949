# shellcheck shell=bash
# Follows under_systemd.sh.

is_logged() { [ -n "$(journalctl --quiet "$@" MESSAGE=greetings)" ]; }

output_is_in_the_units_log() {
  start_host
  systemd-run --quiet --unit job --slice spillway.slice sh -c 'spillway run --memory 32M -- sh -c "echo greetings; sleep 200"; true'
  eventually is_logged
  is_logged --unit job || bug_shows "the job's output is not in its unit's log"
}
