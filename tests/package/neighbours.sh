# shellcheck shell=bash disable=SC2016,SC2034
# What systemd, login sessions and earlyoom do to paged programs, and the reverse. It follows under_systemd.sh.

systemctl stop earlyoom # Beside it, the agent would only lend.

attached_service_outlives_a_reload() {
  start_host
  start systemd-run --quiet --pipe --unit job --slice spillway.slice --property MemoryMax=64M \
    --property MemorySwapMax=0 puppet
  spillway attach --cgroup /sys/fs/cgroup/spillway.slice/job.service --total 128M &
  eventually status_says '.containers != []'
  tell grow 72
  systemctl daemon-reload
  sleep 5
  [ "$(ask check || true)" != ok ] || return 0
  somebody_was_oom_killed || fail "it has not answered"
  bug_shows "it was killed as it read its pages back"
}

job_that_su_starts_keeps_its_total() {
  start_host
  useradd --create-home analyst
  printf 'grow 200\n' >/tmp/commands
  cat >/tmp/session <<'END'
grep session- /proc/self/cgroup
spillway run --memory 64M --total 80M -- su analyst -c 'puppet </tmp/commands'
echo "run has ended with $?"
END
  su - root -c 'sh /tmp/session' >/tmp/log 2>&1
  grep --quiet session- /tmp/log || fail "there was no login session"
  ! grep --quiet --line-regexp ok /tmp/log || bug_shows "it took 200 MiB"
  grep --quiet "run has ended with 137" /tmp/log
}

# As runc does for a container that may not swap: it writes the allowance of 0, and does not tell systemd.
container_that_opted_out_is_not_paged_after_a_reload() {
  start_host
  start systemd-run --quiet --pipe --unit job --slice spillway.slice --property MemoryMax=72M puppet
  local cgroup=/sys/fs/cgroup/spillway.slice/job.service
  echo 0 >$cgroup/memory.swap.max
  sleep 3
  systemctl daemon-reload
  sleep 3
  [ "$(ask grow 80 || true)" != ok ] || bug_shows "it has $(cat $cgroup/memory.swap.current) bytes in swap"
  somebody_was_oom_killed
}

earlyoom_stops_a_leak_that_is_not_paged() {
  start_host
  earlyoom -r 0 >/tmp/log 2>&1 &
  systemd-run --quiet --wait --unit leak sh -c 'while echo grow 2; do sleep 0.04; done | puppet' || true
  grep --quiet 'to process.*puppet' /tmp/log && return
  somebody_was_oom_killed
  bug_shows "earlyoom saw free swap that the leak cannot use, and the host ran out"
}
