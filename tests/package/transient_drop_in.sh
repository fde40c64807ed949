# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# scope_outlives_a_reload NAME: of the drop-in that limits every scope batch-*.
scope_outlives_a_reload() {
  mkdir /etc/systemd/system/batch-.scope.d
  printf '[Scope]\nMemoryMax=16M\n' >"/etc/systemd/system/batch-.scope.d/$1"
  systemctl daemon-reload
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>"$config"
  systemctl restart spillway
  start systemd-run --quiet --scope --unit batch-1 --slice spillway.slice puppet
  eventually status_says '.containers != []'
  tell grow 24
  systemctl stop spillway
  ! somebody_was_oom_killed || fail "the stop has killed"
  systemctl daemon-reload
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep 'Killed process')"
  tell check
}
