# shellcheck shell=dash disable=SC2016,SC2154
# Under a limit of 32 MiB, fio writes 64 through a polling io_uring with 48 in flight, and reads them back. In the control
# the ring does not poll. What counts is how much page cache is read anew, which does not depend on the guest's speed.
polls=1
! is_control || polls=0
start_lone_host
start_job job spillway run --memory 32M -- fio --name=ring --thread --ioengine=io_uring --iodepth=48 --bs=1M \
  --rw=randwrite --verify=crc32c --size=64M --filename=/var/tmp/written --sqthread_poll=$polls
reread() { awk '$1 == "workingset_refault_file" { print int($2 / 256) }' /proc/vmstat; }
within 500 '[ -s /tmp/job/status ] || [ "$(reread)" -gt 128 ]' || fail "it has not ended"
say "it has read $(reread) MiB anew"
[ "$(reread)" -le 128 ] || bug_shows "it reads its file again and again"
finish_checker job 0
