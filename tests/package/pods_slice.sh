# shellcheck shell=bash
# Follows under_systemd.sh.

# pod_outlives_stop_and_reload LIMIT: the pod's. Its slice and scope are as under the kubelet's systemd cgroup driver.
pod_outlives_stop_and_reload() {
  start_host
  busctl --quiet call org.freedesktop.systemd1 /org/freedesktop/systemd1 org.freedesktop.systemd1.Manager \
    StartTransientUnit 'ssa(sv)a(sa(sv))' pod.slice fail 1 MemoryMax t "$1" 0
  start systemd-run --quiet --scope --unit job --slice pod.slice --property MemoryMax=24M --property Delegate=yes puppet
  mkdir /tmp/bundle
  sed 's/@/io.kubernetes.cri./g' >/tmp/bundle/config.json <<END
{"annotations": {"@container-type": "container", "@sandbox-namespace": "a", "@sandbox-name": "b", "@container-name": "c"}}
END
  systemd-run --quiet spillway attach --cgroup /sys/fs/cgroup/pod.slice/job.scope --bundle /tmp/bundle --total 64M
  eventually status_says '.containers != []'
  tell grow 32
  systemctl stop spillway
  ! swap_is_on || fail "swap is still on"
  tell check
  systemctl daemon-reload
  ! somebody_was_oom_killed || bug_shows "$(dmesg | grep -E 'oom_memcg|Killed process')"
  tell check
  systemctl start spillway
  eventually test ! -e /run/spillway-raised-units
  [ "$(systemctl show --value --property MemoryMax pod.slice)" = "$1" ] || fail "the pod has not got its limit back"
  tell grow 16
  tell check
}
