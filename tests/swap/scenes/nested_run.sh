# shellcheck shell=dash disable=SC2016,SC2154
# A job of `run` calls `run`. In the control the outer one is a plain cgroup.
start_lone_host
outer="spillway run --memory 64M --"
! is_control || outer="in_cgroup outer 64"
# shellcheck disable=SC2086
start_job job $outer spillway run --memory 16M -- page_checker hold anonymous 20 .
end_job job
! grep -q "find the cgroup" /tmp/job/output || bug_shows "the agent cannot find the inner cgroup"
finish_checker job 0
