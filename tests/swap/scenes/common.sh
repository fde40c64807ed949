# shellcheck shell=dash disable=SC2034,SC2154
# What this folder's scenes have in common. It follows guest.sh and real_host.sh.
LOANS='lend_locally = "128M"
loan_return_rate = "200M"'

# Any other failure has the status 1.
bug_shows() {
  echo "the bug shows: $*"
  tail -n 4 /var/tmp/host/agent.log
  echo "script ended with status 3"
  reboot -n -f
}

is_control() { [ -n "${CONTROL:-}" ]; }

# within SECONDS CONDITION
within() {
  local end=$(($(cut -d . -f 1 /proc/uptime) + $1))
  until eval "$2" 2>/dev/null; do
    [ "$(cut -d . -f 1 /proc/uptime)" -lt $end ] || return 1
    usleep 200000
  done
}

# start_job NAME COMMAND...: its folder is /tmp/NAME, which gets its output and status.
start_job() {
  local folder="/tmp/$1"
  shift
  rm -rf "$folder"
  mkdir "$folder"
  (
    set +e
    cd "$folder" && "$@" </dev/null >output 2>&1
    echo $? >status
  ) &
}

has_filled_or_ended() { [ -e "/tmp/$1/filled" ] || [ -s "/tmp/$1/status" ]; }

# end_job NAME: sets $status.
end_job() {
  touch "/tmp/$1/stop"
  await "[ -s /tmp/$1/status ]"
  cat "/tmp/$1/output"
  status=$(cat "/tmp/$1/status")
}
