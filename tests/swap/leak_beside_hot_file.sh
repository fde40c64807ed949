# shellcheck shell=dash
# Bug 992. It follows guest.sh and real_host.sh. With $control the trigger is left out.
start_lone_host 'disk_limit = "16M"'
dd if=/dev/urandom of=/var/tmp/index bs=1M count=32 conv=fsync 2>/dev/null
[ -n "${control:-}" ] || in_closed_cgroup reader unlimited host_habits lookups 32 </var/tmp/index &
host_habits deadline 60 &
while sleep 5; do say "programs can still start"; done &
sleep 2
status=0
spillway run --memory 2G -- page_checker hold anonymous 400 /tmp || status=$?
[ $status = 137 ] || fail "the leak ended with $status"
