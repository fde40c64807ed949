# shellcheck shell=bash
# Follows under_systemd.sh. Each unit has the MemorySwapMax= that `docker run --memory` gives its scope.

expect_no_kill() {
  if somebody_was_oom_killed; then bug_shows "$1: $(dmesg | grep -E 'swap: usage|Killed process' | xargs)"; fi
}

# busy_job_survives COMMAND...: its pages are zeros, so that even an emulated guest pages at some speed.
busy_job_survives() {
  start_host
  systemd-run --quiet --unit job --property MemoryMax=64M --property MemorySwapMax=64M \
    sh -c 'until [ -e /run/go ]; do sleep 0.2; done; exec dd if=/dev/zero of=/dev/null bs=200M'
  systemd-run --quiet spillway attach --cgroup /sys/fs/cgroup/system.slice/job.service
  eventually status_says '.containers != []'
  touch /run/go
  eventually status_says '.containers[0].swapped_bytes > 100e6'
  for round in {1..10}; do
    "$@"
    sleep 2
    expect_no_kill "in round $round"
  done
  systemctl is-active job || fail "the job has ended"
  systemctl stop job
  eventually test ! -e /run/systemd/system/job.service.d
}

# survives_without_agent COMMAND...
survives_without_agent() {
  start_host
  start_service --property MemoryMax=24M --property MemorySwapMax=24M
  tell grow 56
  systemctl kill --kill-whom main --signal STOP spillway
  "$@"
  if [ "$(ask write)" != ok ]; then
    expect_no_kill "with the agent paused"
    fail "the job does not answer"
  fi
}

# Bug 965. Unlike a reload, this does not read the drop-in.
busy_job_survives_changes_without_agent() {
  start_host
  systemd-run --quiet --unit job --property MemoryMax=64M --property MemorySwapMax=64M \
    sh -c 'until [ -e /run/go ]; do sleep 0.2; done; exec dd if=/dev/zero of=/dev/null bs=200M'
  systemd-run --quiet spillway attach --cgroup /sys/fs/cgroup/system.slice/job.service
  eventually status_says '.containers != []'
  touch /run/go
  eventually status_says '.containers[0].swapped_bytes > 100e6'
  systemctl kill --kill-whom main --signal STOP spillway
  for round in {1..40}; do
    systemctl set-property --runtime job MemorySwapMax=64M
    expect_no_kill "in round $round"
  done
  systemctl is-active job || fail "the job has ended"
}
