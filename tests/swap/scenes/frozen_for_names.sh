# shellcheck shell=dash disable=SC2016,SC2154
# A job of 42 MiB may have 32 resident and 16 in swap, and asks for files that do not exist. In the control it does not ask.
names=8
! is_control || names=0
start_job job spillway run --memory 32M --borrow-limit 0 --disk-limit 16M -- sh -c '
  page_checker hold anonymous 41 . &
  until [ -e filled ]; do sleep 1; done
  for round in $(seq $0); do mkdir $round && (cd $round && memory_habits names 1); done
  touch asked
  wait $!' $names
is_frozen() { grep -qs FROZEN /sys/fs/cgroup/freezer/spillway-frozen-*/freezer.state; }
until [ -s /tmp/job/status ]; do
  [ ! -e /tmp/job/asked ] || touch /tmp/job/stop
  if ! within 30 "! is_frozen"; then
    pidof memory_habits | xargs -r kill -STOP
    echo 2 >/proc/sys/vm/drop_caches
    await "! is_frozen"
    bug_shows "it stayed frozen until the kernel's caches were dropped"
  fi
  sleep 1
done
finish_checker job 0
