# shellcheck shell=dash disable=SC2016,SC2154
# A container under `attach_under` says spillway.enable=false. In the control, `attach_under` names another cgroup.
under="jobs"
! is_control || under=others
start_lone_host "attach_under = \"$top/$under\""
start_container job "\"limit\": $((16 * MIB))" '"spillway.enable": "false"' 'sleep 3; exec page_checker hold anonymous 24 .'
await "has_filled_or_ended job"
[ ! -e /tmp/job/filled ] || bug_shows "it has $(cat "$top/jobs/job/memory.swap.current") bytes in swap"
finish_checker job 137
