# shellcheck shell=dash disable=SC2016,SC2154
# As `docker update --memory 40m --memory-swap 40m`, from 32m, while a loan is in use. It is a race, so it has ten rounds.
# In the control the loan has been called first.
start_lone_host "$LOANS"
for round in $(seq 10); do
  start_container job "\"limit\": $((32 * MIB)), \"swap\": $((32 * MIB))" "$PAGED" 'sleep 1; exec page_checker hold anonymous 44 .'
  await "[ -e /tmp/job/filled ]"
  ! is_control || await "spillway reclaim 1G"
  runc update --memory 40M --memory-swap 40M job
  end_job job
  ! dmesg | grep "invoked oom-killer" || bug_shows "raising its limit ended it with $status, in round $round"
  finish_checker job 0
done
