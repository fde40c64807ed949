# shellcheck shell=dash disable=SC2016,SC2154
# A job that fits its limit unmaps most of each huge page. In the control its pages are small.
pages=huge
! is_control || pages=small
in_cgroup plain 64 trimmed_buffers $pages || fail "it does not fit its limit even without swap"
start_lone_host
start_job job spillway run --memory 64M --total 80M -- trimmed_buffers $pages
end_job job
! grep -q "here and elsewhere together" /tmp/job/output || bug_shows "it was killed at its total"
finish_checker job 0
