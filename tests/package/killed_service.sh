# shellcheck shell=bash
# Follows under_systemd.sh.

# pgrep would read the job's command line, and so wait for its donors.
agent_pid() {
  local main children
  main=$(systemctl show --property MainPID --value spillway)
  children=$(cat "/proc/$main/task/$main/children" 2>/dev/null) || true
  echo "${children%% *}"
}
has_agent_other_than() { [ "$(agent_pid)" != "$1" ] && systemctl is-active --quiet spillway && status_says true; }
signal_donors() { cat "${others:?}"/host*/agent.pid | xargs kill "-$1"; }
pages_read() { awk '$1 == "pswpin" {print $2}' /proc/vmstat; }
has_paged_since() { (($(pages_read) > $1 + 5000)); }

# start_scanning check|write
start_scanning() {
  start_host
  start_service --property MemoryMax=64M
  tell grow 128
  for _ in $(seq 1000); do echo "$1"; done >&5
}

# expect_successor_of PID
expect_successor_of() {
  local deadline=$((SECONDS + 45))
  until has_agent_other_than "$1"; do
    if ((SECONDS > deadline)); then
      systemctl is-active --quiet spillway || fail "the service is $(systemctl is-active spillway)"
      grep --no-messages swap /proc/"$1"/task/*/stack || true
      fail "systemd takes the killed agent for running"
    fi
    sleep 0.3
  done
  echo "$1 has a successor, and $(grep --no-messages --files-with-matches swap /proc/"$1"/task/*/stack | wc -l) threads that wait"
}

# Only some kills find a thread of the agent inside the device's queue, so both scenes repeat theirs.
agent_returns_while_donors_are_silent() {
  local agent
  start_scanning check
  for _ in $(seq 6); do
    eventually has_paged_since "$(pages_read)"
    signal_donors STOP
    sleep 1
    agent=$(agent_pid)
    kill -KILL "$agent"
    expect_successor_of "$agent"
    signal_donors CONT
  done
}

service_returns_after_all_of_it_is_killed() {
  local agent
  start_scanning write
  for _ in $(seq 8); do
    eventually has_paged_since "$(pages_read)"
    agent=$(agent_pid)
    systemctl kill --signal KILL spillway
    expect_successor_of "$agent"
  done
}
