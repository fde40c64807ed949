# shellcheck shell=dash disable=SC2016,SC2154
# `run` shares the top of a cgroup namespace with a shell, so its job cannot go beside them.
start_lone_host
echo 'umount /sys/fs/cgroup && mount -t cgroup2 none /sys/fs/cgroup && spillway run --memory 16M -- true; exit $?' >/tmp/script
start_job job in_cgroup box unlimited /bin/unshare --cgroup --mount sh /tmp/script
end_job job
grep -q "would be paged too" /tmp/job/output || fail "the job was not refused"
rmdir "$top/box" || fail "something was left in the caller's cgroup"
