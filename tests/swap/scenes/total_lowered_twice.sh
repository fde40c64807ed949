# shellcheck shell=dash disable=SC2016,SC2154
# On cgroup v1, a total is lowered twice in a row, the second time to exactly the resident size. In the control there is a
# second between the two.
start_lone_host
cgroup="$top/sized"
has_limit() { read -r limit <"$cgroup/$limit_file" && [ "$limit" = $((16 * MIB)) ]; }
in_cgroup sized 64 true
start_job attach spillway attach --cgroup "$cgroup" --memory 16M
await has_limit
echo 48M >"$cgroup/$limit_file"
until has_limit; do :; done
! is_control || sleep 1
echo 16M >"$cgroup/$limit_file"
sleep 2
start_job job in_cgroup sized unlimited page_checker hold anonymous 32 .
await "has_filled_or_ended job"
[ -s /tmp/job/status ] || bug_shows "it holds 32 MiB, with a total of 16"
finish_checker job 137
