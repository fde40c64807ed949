# shellcheck shell=bash
# Follows under_systemd.sh.

# sizes_hold_after ENGINE COMMAND...
sizes_hold_after() {
  start_host "$1"
  start systemd-run --quiet --scope spillway run --memory 64M --total 100M -- puppet
  tell grow 72
  (($(ask out) > 0)) || fail "nothing is paged"
  "${@:2}"
  sleep 2
  tell check
  if [ "$(ask grow 200)" = ok ]; then
    bug_shows "a job of 64 MiB, with a total of 100, has $(grep RssAnon "/proc/$(cat /tmp/pid)/status")"
  fi
  eventually grep --quiet "its total is" /tmp/log
}
