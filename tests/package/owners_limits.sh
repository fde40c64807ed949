# shellcheck shell=bash
# Follows under_systemd.sh.

expect_no_kill() {
  if somebody_was_oom_killed; then fail "$1: $(dmesg | grep -E 'swap: usage|Killed process' | xargs)"; fi
}

limits_of_job() { cat /sys/fs/cgroup/spillway.slice/job.service/memory.{max,swap.max} | xargs; }

# Its pages are zeros, so that even an emulated guest pages at some speed.
start_busy_job() {
  start_host
  systemd-run --quiet --unit job --slice spillway.slice --property MemoryMax=96M --property MemorySwapMax=320M \
    sh -c 'until [ -e /run/go ]; do sleep 0.2; done; exec dd if=/dev/zero of=/dev/null bs=200M'
  eventually status_says '.containers != []'
  touch /run/go
  eventually status_says '.containers[0].swapped_bytes > 100e6'
}

# busy_job_survives ROUNDS COMMAND...
busy_job_survives() {
  for round in $(seq "$1"); do
    "${@:2}"
    expect_no_kill "in round $round"
    [ "$(limits_of_job)" = "$((96 << 20)) $((320 << 20))" ] || fail "in round $round its limits are $(limits_of_job)"
  done
  systemctl is-active job || fail "the job has ended"
}

reload() { systemctl daemon-reload && sleep 2; }
pause_agent() { kill -STOP "$(pgrep --parent "$(systemctl show --value --property MainPID spillway)")"; }

stop_reload_and_start() {
  systemctl stop spillway
  reload
  systemctl start spillway
}

a_limit_that_is_set_during_a_stop_stays() {
  start_host
  start_service --property MemoryMax=80M --property MemoryHigh=72M
  tell grow 96
  systemctl stop spillway
  systemctl set-property --runtime job MemoryMax=90M
  for verb in start restart; do
    systemctl "$verb" spillway
    reload
    [ "$(limits_of_job)" = "$((90 << 20)) $((256 << 20))" ] || fail "after a $verb its limits are $(limits_of_job)"
    grep --quiet --line-regexp $((72 << 20)) /sys/fs/cgroup/spillway.slice/job.service/memory.high
    tell check
  done
}

a_job_of_run_is_paged_after_a_stop_and_a_start() {
  start_host
  start systemd-run --quiet --scope --slice user.slice spillway run --memory 64M -- puppet
  tell grow 16
  stop_reload_and_start
  tell grow 64
  tell check
}
