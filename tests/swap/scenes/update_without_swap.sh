# shellcheck shell=dash disable=SC2154
# As `docker update --memory 40m --memory-swap 40m`, from 32m, of a container that uses 48 MiB. In the control it names no swap.
both=40M
! is_control || both=-1
mkdir /sys/fs/cgroup/devices
mount -t cgroup -o devices cgroup /sys/fs/cgroup/devices
start_lone_host
start_container job "\"limit\": $((32 * MIB))" "$PAGED" 'exec page_checker hold anonymous 48 .'
await "[ -e /tmp/job/filled ]"
runc update --memory 40M --memory-swap $both job 2>/tmp/refusal || {
  grep "memsw.*busy" /tmp/refusal || fail "$(cat /tmp/refusal)"
  bug_shows "its limit cannot be raised"
}
