# shellcheck shell=dash disable=SC2016,SC2154
# Six processes read into huge pages, well within their total, and a seventh has locked a little over half of the limit.
# In the control it has locked a little under half.
swap_size=64M
start_lone_host
locked=17M
! is_control || locked=11M
for round in 1 2 3 4 5 6; do
  start_job job spillway run --memory 32M --total 600M -- sh -c "truncate -s $locked index
    lock_file index filled & until [ -e filled ]; do sleep 1; done
    for _ in 1 2 3 4 5 6; do dd if=/dev/zero of=/dev/null bs=90M count=1000 & done; wait"
  await "has_filled_or_ended job"
  if within 10 "[ -s /tmp/job/status ]"; then
    grep "killing the container: memory that is locked" /tmp/job/output || fail "it has ended: $(cat /tmp/job/output)"
    bug_shows "it was killed in round $round"
  fi
  await "! killall -KILL dd lock_file; [ -s /tmp/job/status ]"
done
