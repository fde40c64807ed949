# shellcheck shell=bash
# Follows under_systemd.sh.

# swap_goes_off_after COMMAND...
swap_goes_off_after() {
  start_host 'socket = "/run/spillway/first.sock"'
  export SPILLWAY_AGENT=/run/spillway/first.sock
  start_service --property MemoryMax=64M
  tell grow 80
  "$@"
  swap_is_on || fail "swap went off with the agent"
  tell check
  systemctl set-property --runtime job MemoryMax=128M
  systemctl stop spillway-swap
  ! swap_is_on || fail "the stop has succeeded, and swap is on with $(ask out) of the job out"
  grep --quiet max /sys/fs/cgroup/system.slice/memory.swap.max || fail "system.slice stays closed"
  tell check
}

change_socket_and_stop() {
  sed --in-place s/first.sock/second.sock/ "$config"
  systemctl restart spillway
  systemctl stop spillway
  journalctl --sync
  [[ $(journalctl --unit spillway) == *"holds nothing"* ]] || fail "the stop did not drain"
}

fail_to_start() {
  echo 'lend = "256MB"' >>"$config"
  ! systemctl restart spillway || fail "the agent has taken a misspelt size"
}

a_host_with_swap_of_its_own_keeps_it() {
  fallocate --length 64M /swap
  chmod 600 /swap
  mkswap --quiet /swap
  swapon /swap
  start_donors
  systemctl start spillway
  ! swap_is_on || fail "it does not only lend"
  grep --quiet max /sys/fs/cgroup/system.slice/memory.swap.max || fail "its services have lost their swap"
  sed --in-place '1i engine = "swap"' "$config"
  systemctl restart spillway-swap
  eventually swap_is_on
  grep --quiet --line-regexp 0 /sys/fs/cgroup/system.slice/memory.swap.max
}
