# shellcheck shell=dash disable=SC2016,SC2154
# A job has registered 48 MiB with an io_uring under a limit of 32 and a loan, which is then called. In the control it is not.
start_lone_host "$LOANS"
start_job job spillway run --memory 32M --total 160M -- sh -c 'until [ -e more ]; do sleep 1; done
  exec fio --name=ring --thread --ioengine=io_uring --iodepth=48 --bs=1M --rw=write --size=48M --filename=/var/tmp/written \
    --fixedbufs=1 --rate=4M --time_based --runtime=600'
await "spillway status | grep -q '128.* MiB  fits'"
touch /tmp/job/more
await 'grep -q "^VmPin:.* [0-9]\{5\} kB" /proc/"$(pidof fio)"/status'
is_control || spillway reclaim 1G || say "the loan is late, as it may be"
! within 15 "[ -s /tmp/job/status ]" || {
  grep "killing the container" /tmp/job/output || fail "it ended with $(cat /tmp/job/status)"
  bug_shows "it was killed for its loan"
}
spillway status | tail -n 3
