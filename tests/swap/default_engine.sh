# shellcheck shell=dash disable=SC2154
# A host that names no engine. It follows guest.sh and real_host.sh.
host=/var/tmp/host

# restart_with SETTINGS [WRAPPER]...
restart_with() {
  if [ -e $host/agent.pid ]; then
    kill "$(cat $host/agent.pid)"
    await "! [ -e /proc/$(cat $host/agent.pid)/exe ]"
  fi
  mkdir -p $host
  (umask 77 && echo 0123456789abcdef >$host/secret)
  printf '%s\n' 'socket = "agent.sock"' 'pid_file = "agent.pid"' 'secret_file = "secret"' 'disk_directory = "disk"' \
    'slab = "4M"' 'swap_size = "256M"' 'swap_areas = 1' 'rack = "only"' 'listen = "127.0.0.1:7460"' 'lend = "16M"' \
    "$1" >$host/agent.toml
  shift
  in_cgroup agent unlimited "$@" spillway agent --config $host/agent.toml 2>>$host/agent.log &
  await "spillway status >/dev/null"
}

has_our_swap() { [ -e /run/spillway-swap/settings ]; }

# expect_refusal REASON
expect_refusal() {
  spillway run --memory 16M -- true 2>&1 | grep "$1" || fail "a job was not refused for $1"
  spillway doctor | grep "$1" || fail "the doctor says nothing of $1"
  spillway status | grep -q 'of 16.0 MiB offered' || fail "the host does not lend"
  ! has_our_swap || fail "swap was turned on"
}

expect_admission() {
  spillway run --memory 16M -- true || fail "a job was refused"
  spillway swap off
}

swap_comes_with_the_agent() {
  restart_with ''
  await "[ -e /run/spillway-swap/on ]"
  start_checker job hold tmpfs 32 spillway run --memory 16M --report /tmp/report --
  finish_checker job 0
  grep -q '"engine": *"swap"' /tmp/report || fail "the job had another engine"
  spillway swap off
}

a_host_that_never_swapped_pages_containers() {
  echo 0 >/proc/sys/vm/swappiness
  restart_with ''
  for _ in before after; do # Swap is on.
    echo 0 >/proc/sys/vm/swappiness
    start_checker job hold anonymous 32 spillway run --memory 16M --
    [ "$(cat "$top"/spillway-[0-9]*/memory.swap.current)" -gt $((8 << 20)) ] || fail "no page has left"
    finish_checker job 0
  done
  spillway swap off
  grep -qx 0 /proc/sys/vm/swappiness || fail "the host has not got its setting back"
}

the_doctor_may_come_at_once() {
  for folder in /bin /sbin; do
    mkdir -p $folder && rm -f $folder/modprobe
    printf '#!/bin/sh\ntouch /tmp/loading\nuntil [ -e /tmp/go ]; do sleep 1; done\nexec busybox modprobe "$@"\n' >$folder/modprobe
    chmod +x $folder/modprobe
  done
  restart_with 'engine = "swap"'
  await "[ -e /tmp/loading ]"
  ! spillway doctor | grep '^FAIL *swap' || fail "the doctor takes a start for a failure"
  touch /tmp/go
  expect_admission
}

a_host_without_privileges_lends() {
  restart_with '' /bin/setpriv --bounding-set=-sys_resource
  expect_refusal CAP_SYS_RESOURCE
  restart_with '' /bin/setpriv --bounding-set=-ipc_lock
  expect_refusal CAP_IPC_LOCK
}

a_hosts_own_swap_is_not_taken_unasked() {
  dd if=/dev/zero of=/var/tmp/own bs=1M count=8 && chmod 600 /var/tmp/own && mkswap /var/tmp/own
  swapon /var/tmp/own
  restart_with "attach_under = \"$top/found\""
  expect_refusal 'swap of its own'
  grep -q max "$top/agent/memory.swap.max" || fail "others have lost the host's swap"
  restart_with 'modelled = true'
  expect_refusal 'swap of its own'
  restart_with 'engine = "swap"'
  expect_admission
  swapoff /var/tmp/own
}

# start_kubelet FLAG...: a stand-in, which has the name and the flags.
start_kubelet() {
  stop_kubelet
  /var/lib/kubelet/kubelet "$@" &
  kubelet=$!
  await "grep -q kubelet /proc/$kubelet/comm"
}

stop_kubelet() {
  [ -z "${kubelet:-}" ] || { kill "$kubelet" && wait "$kubelet"; } || true
  kubelet=
}

no_swap_comes_under_a_kubelet_that_forbids_it() {
  mkdir -p /var/lib/kubelet/more
  cd /var/lib/kubelet || exit
  mkfifo never
  printf '#!/bin/sh\nread -r _ <never\n' >kubelet
  chmod +x kubelet
  restart_with 'engine = "swap"'
  expect_refusal 'no kubelet runs'
  restart_with 'kubelet_allows_swap = true'
  expect_admission

  printf 'kind: KubeletConfiguration\n# failSwapOn: false\n' >config.yaml
  start_kubelet --config config.yaml --config-dir="$PWD/more"
  expect_refusal 'failSwapOn: false'
  printf '\357\273\277failSwapOn: false # For Spillway.\r\nkind: KubeletConfiguration\r\n' >config.yaml
  expect_admission
  printf '{\n\t"failSwapOn":true\n}' >more/10.conf
  expect_refusal 'failSwapOn: false'
  start_kubelet --config-dir more --fail-swap-on=false
  expect_admission
  start_kubelet --fail-swap-on --config=config.yaml
  expect_refusal 'failSwapOn: false'
  stop_kubelet
}
