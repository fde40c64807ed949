# shellcheck shell=bash
# Follows under_systemd.sh.

# raised_limit_outlasts VERB VERB: a transient unit, as a container's is, gets more memory in between.
raised_limit_outlasts() {
  local limit
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl restart spillway
  start systemd-run --quiet --scope --unit job --slice spillway.slice --property MemoryMax=16M puppet
  eventually status_says '.containers != []'
  tell grow 32
  systemctl "$1" spillway
  systemctl set-property --runtime job.scope MemoryMax=400M
  tell grow 160
  systemctl "$2" spillway
  eventually test ! -e /run/spillway-raised-units
  limit=$(systemctl show --value --property MemoryMax job.scope)
  if [ "$limit" != $((400 << 20)) ]; then
    [ "$limit" = $((16 << 20)) ] || eventually was_killed
    bug_shows "MemoryMax is $limit, and the job answers '$(ask check)': $(journalctl --unit spillway --grep killing)"
  fi
  tell check
}

was_killed() { somebody_was_oom_killed || journalctl --quiet --unit spillway --grep 'killing the container'; }
