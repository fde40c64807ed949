# shellcheck shell=dash disable=SC2154
# A neighbour takes all the swap that it can get, and a job then needs some. It follows trial.sh.
# Their allowances are 128 and 64 MiB.

# crowd_out DEVICE: the neighbour fills a tmpfs file from that. Returns the job's status.
crowd_out() {
  local neighbour
  start_job neighbour 64M max 128M "dd if=$1 of=/dev/shm/neighbour bs=1M count=170"
  neighbour=$job
  await_limit
  LONGEST_STALL_SECONDS=120 await_standstill
  start_job job 64M max 64M "burst private 88 4"
  await_limit
  await_standstill
  grep SwapFree /proc/meminfo
  ! job_runs || echo "the job waits"
  kill -KILL $neighbour 2>/dev/null
  wait $neighbour
  rm /dev/shm/neighbour
  wait "$job"
}
