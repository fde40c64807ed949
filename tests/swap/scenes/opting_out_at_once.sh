# shellcheck shell=dash disable=SC2016,SC2154
# As opting_out.sh, but each container grows as soon as it starts, and one outlasts the agent.
start_lone_host "attach_under = \"$top/jobs\""
for name in first second third; do
  start_container $name "\"limit\": $((16 * MIB))" '"spillway.enable": "false"' 'exec page_checker hold anonymous 24 .'
  await "has_filled_or_ended $name"
  finish_checker $name 137
done
start_container job "\"limit\": $((16 * MIB))" '"spillway.enable": "false"' \
  'touch begun; until [ -e go ]; do usleep 100000; done; exec page_checker hold anonymous 24 .'
await "[ -e /tmp/job/begun ]"
kill -KILL "$(cat /var/tmp/host/agent.pid)"
await "! spillway status >/dev/null"
start_agent
start_container found "\"limit\": $((16 * MIB))" '' 'until [ -e stop ]; do usleep 100000; done'
await "spillway status | grep -qw found"
touch /tmp/job/go
await "has_filled_or_ended job"
finish_checker job 137
grep -qx 'pswpout 0' /proc/vmstat || fail "pages went to swap"
finish_checker found 0
