# shellcheck shell=dash disable=SC2016
# Checks of one KernelDevice, which file_disk serves as swap. They follow guest.sh.

DISK=/run/disk

# create_device TRANSPORT [FILE]: the file is one of those that steer file_disk.
create_device() {
  mkdir -p $DISK
  mount -t tmpfs tmpfs $DISK
  mkdir $DISK/device
  truncate -s 256M $DISK/bytes
  mkswap $DISK/bytes >/dev/null
  touch "$DISK/${2:-}"
  file_disk keep $DISK ${1:+"$1"} &
  keeper=$!
}

await_server() {
  await "cmp -s $DISK/pid $DISK/serving"
  server=$(cat $DISK/pid)
  node=$(cat $DISK/node)
}

kill_server() {
  rm $DISK/serving
  kill -9 "${server:?}"
}

stop_serving() {
  kill -9 "$keeper"
  kill_server
}

expect_device_gone() {
  await "[ ! -e $node ]"
  rmdir $DISK/device
  await "umount $DISK"
}

limited() {
  if [ -d /sys/fs/cgroup/memory ]; then
    group=/sys/fs/cgroup/memory/limited limit=memory.limit_in_bytes
  else
    group=/sys/fs/cgroup/limited limit=memory.max
  fi
  mkdir -p $group
  echo 40M >$group/$limit
  sh -c 'echo 0 >$0/cgroup.procs && exec "$@"' $group "$@"
}

# best_transport_is NODE_PREFIX. The device must start without a request being answered: a thread that
# waited for one could not be killed.
best_transport_is() {
  create_device "" hold-all
  await_server
  [ "${node%%[0-9]*}" = "$1" ] || fail "the device is $node"
  stop_serving
  file_disk clear $DISK
  expect_device_gone
}

# Each server gets a little further than the last, until one has started the device.
kill_servers_at_every_step() {
  local delay=0
  until [ -e $DISK/serving ]; do
    until [ -e $DISK/pid ]; do :; done
    usleep $((delay += 3000 + delay / 10))
    read -r server <$DISK/pid || true
    rm $DISK/pid
    kill -9 "$server" || fail "a server could not follow one that was killed"
    [ $delay -lt 5000000 ] || fail "no server starts the device"
  done
  await_server
}

survives_kills_while_starting() {
  say "kills during the first start, and during recoveries"
  create_device "$1"
  kill_servers_at_every_step
  swapon -dpages "$node"
  for kind in $KINDS; do
    start_checker "$kind" churn "$kind" 12 limited
  done
  rm $DISK/pid
  kill_server
  kill_servers_at_every_step
  await_progress
  finish_churning
}

read_page() {
  dd if="$node" of=/dev/null bs=4k count=1 skip="$1" iflag=direct status=none
}

reads_and_discards_pass_waiting_writes() {
  say "writes wait"
  start_checker leaver hold anonymous 64 limited
  leaver=$(pidof page_checker)
  touch $DISK/hold-writes
  start_checker writer hold anonymous 64 limited &
  await '[ "$(cat $DISK/held)" -gt 0 ]'
  await 'held=$(cat $DISK/held); sleep 1; [ "$(cat $DISK/held)" = "$held" ]'
  say "$(cat $DISK/held) of them"
  (read_page 0 && touch $DISK/passed) &
  await "[ -e $DISK/passed ]"
  blocks=$(stat -c %b $DISK/bytes)
  kill -9 "$leaver"
  await "[ \$(stat -c %b $DISK/bytes) -lt $blocks ]"
  rm $DISK/hold-writes
  finish_checker writer 0
}

recovers_with_every_tag_held() {
  say "a kill with every tag held"
  touch $DISK/hold-all
  usleep 200000
  dd if="$node" of=/dev/null bs=32M count=1 iflag=direct status=none &
  reader=$!
  await '[ "$(awk "{print \$1 + \$2}" /sys/block/${node##*/}/inflight)" -ge 127 ]'
  kill_server
  before=$(cut -d ' ' -f 1 /proc/uptime | tr -d .)
  rm $DISK/hold-all
  await "! kill -0 $reader"
  wait $reader
  took=$((($(cut -d ' ' -f 1 /proc/uptime | tr -d .) - before) * 10))
  say "the reads took $took ms more"
  [ $took -le "$LONGEST_STALL_MS" ] || fail "that is too long"
  await_server
}

# pages_wait_for_a_server SECONDS
pages_wait_for_a_server() {
  say "no server for $1 s"
  start_checker waiter churn anonymous 64 limited
  touch $DISK/rest
  kill_server
  sleep "$1"
  rm $DISK/rest
  await_server
  finish_checker waiter 0
}

survives_lost_sockets() {
  say "the socket is lost, and the server lives"
  start_checker cut churn anonymous 64 limited
  for _ in 1 2 3; do
    touch $DISK/cut
    await "[ ! -e $DISK/cut ]"
    read_page 0
  done
  finish_checker cut 0
  kill -0 "$server"
}

# The kernel's worker is kept from its processor, most likely in the middle of a reply, while the
# server dies and the next one starts. It needs preempt=full.
late_nbd_receiver_mixes_no_replies() {
  taskset -p 1 $$ >/dev/null
  echo 2 >/sys/devices/virtual/workqueue/cpumask
  create_device nbd
  await_server
  read_page 0 # The first opener looks for partitions.
  yes | head -c 8388608 >$DISK/expected
  dd if=$DISK/expected of=$DISK/bytes bs=1M conv=notrunc status=none
  for _ in 1 2 3 4 5 6; do
    touch $DISK/hold-all
    usleep 200000
    dd if="$node" of=$DISK/got bs=8M count=1 iflag=direct status=none &
    reader=$!
    await '[ "$(cat $DISK/held)" -ge 64 ]'
    taskset 2 chrt --fifo 1 sh -c '
      rm $0/hold-all
      until read -r reads _ </sys/block/$1/inflight && [ $reads -lt 60 ]; do usleep 500; done
      kill -9 $2
      touch $0/spinning
      while [ -e $0/spinning ]; do :; done' $DISK "${node##*/}" "$server" &
    await "[ -e $DISK/spinning ]"
    for _ in 1 2 3 4; do # One finds the socket dead, and a later one is answered on the next.
      read_page 0 &
      usleep 100000
    done
    rm $DISK/spinning
    await "! kill -0 $reader"
    cmp $DISK/expected $DISK/got || fail "a read gave wrong bytes"
    await_server
  done
}

nbd_is_refused_where_its_receiver_is_hidden() {
  mkdir -p $DISK/device
  truncate -s 1M $DISK/bytes
  timeout 40 unshare -p -f --mount-proc file_disk keep $DISK nbd 2>$DISK/refusal || true
  grep "PID namespace" $DISK/refusal
  await "! grep -q spillway /sys/block/nbd*/backend"
  rmdir $DISK/device
}

# a_lost_page_among_eight_fails PATTERN: which of eight merged reads fail, if the fourth is lost.
a_lost_page_among_eight_fails() {
  say "a lost page"
  printf 103 >$DISK/lost
  await "! read_page 103"
  [ "$(read_neighbours "$node" 100)" = ...X.... ] || fail "a new device merges requests"
  echo 0 >"/sys/block/${node##*/}/queue/nomerges"
  failed=$(read_neighbours "$node" 100)
  [ "$failed" = "$1" ] || fail "of the merged reads, these failed: $failed"
}

dead_device_is_cleared() {
  say "a dead device"
  start_checker victim churn anonymous 64 limited
  stop_serving
  file_disk clear $DISK /bin/sh -c "until [ -s /tmp/victim/status ]; do usleep 50000; done; swapoff $node"
  # SIGBUS from a read, or the OOM killer, since writes fail too.
  grep -qx -e 135 -e 137 /tmp/victim/status || fail "its user ended with $(cat /tmp/victim/status)"
  expect_device_gone
}

check_transport() {
  survives_kills_while_starting "$1"
  reads_and_discards_pass_waiting_writes
  recovers_with_every_tag_held
  pages_wait_for_a_server "$2"
  [ "$1" != nbd ] || survives_lost_sockets
  dead_device_is_cleared
  expect_no_kernel_warning
}
