# shellcheck shell=dash disable=SC2154
# A job far under its limit allocates files in a tmpfs. In the control its limit is too large for the agent to follow those calls.
mkdir /tmp/files
mount -t tmpfs -o size=200M files /tmp/files
[ "$HABIT" != overfill ] || fallocate -l 20M /tmp/files/other
in_cgroup plain 400 allocated_files "$HABIT" /tmp/files 192 || fail "it fails even without Spillway"
limit=400M
! is_control || limit=4G
start_lone_host
start_job job spillway run --memory $limit -- allocated_files "$HABIT" /tmp/files 192
end_job job
! grep -q DISTURBED /tmp/job/output || bug_shows "the agent has used the job's file"
finish_checker job 0
