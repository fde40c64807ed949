# shellcheck shell=dash disable=SC2016,SC2154
# A job has locked a mapped file of over half its limit, and allocates more than the rest in one call. In the control it has only read the file.
start_lone_host
hold='lock_file index filled & until [ -e filled ]; do sleep 1; done; trap "kill $!" EXIT'
! is_control || hold='cat index >/dev/null'
start_job job spillway run --memory 400M -- sh -ec "
  truncate -s 240M index
  $hold
  truncate -s 300M /dev/shm/heap
  fallocate -l 300M /dev/shm/heap
  rm /dev/shm/heap"
within 200 '[ -s /tmp/job/status ]' || fail "it never ended"
end_job job
! grep -q "Cannot allocate memory" /tmp/job/output || bug_shows "the call has failed"
finish_checker job 0
