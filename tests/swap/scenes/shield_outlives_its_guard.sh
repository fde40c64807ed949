# shellcheck shell=dash disable=SC2016,SC2034,SC2154,SC2034
# The guard is killed while the limit of a waiting job is being written. In the control it is not.
start_lone_host
start_job job spillway run --memory 16M --total 96M --borrow-limit 8M --disk-limit 8M -- page_checker hold anonymous 64 .
await "spillway status | grep -q 'waiting for swap'"
program=$(pidof page_checker)
cgroup=$(echo "$top"/spillway-*)
is_immune() { grep -q -e -1000 /proc/"$program"/oom_score_adj; }
await 'exec 3>"$cgroup/memory.max"; within 2 is_immune'
is_control || kill -KILL "$(cat /var/tmp/host/agent.sock.guard)"
exec 3>&-
within 40 '! is_immune' || bug_shows "the job stays immune to the OOM killer"
