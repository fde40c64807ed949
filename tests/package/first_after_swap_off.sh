# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# next_container_is_paged_after COMMAND...: it outgrows its limit after a third of a second. It is a race, so this tries often.
next_container_is_paged_after() {
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>"$config"
  systemctl restart spillway
  local answer had_swap
  for round in {1..4}; do
    "$@"
    swap_is_on && had_swap=yes || had_swap=no
    answer=$(echo grow 20 |
      systemd-run --quiet --pipe --slice spillway.slice --property MemoryMax=16M sh -c 'sleep 0.3; exec puppet') || true
    if [ $had_swap = no ] && somebody_was_oom_killed; then bug_shows "in round $round: $(dmesg | grep 'Killed process')"; fi
    [ "$answer" = ok ]
  done
}

swap_off_and_restart() { spillway swap off && systemctl restart spillway; }
