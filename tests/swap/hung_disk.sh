# shellcheck shell=dash disable=SC2154
# What test_hung_disk.py runs, after server_faults.sh.
DISK=$CLUSTER/host0/disk

# The holder's pages are all on donors. Another job's go to local disk while those are paused, and hang there.
hang_a_write() {
  truncate -s 256M /var/tmp/image
  mkfs.ext4 -q -b 4096 /var/tmp/image
  mount -o loop /var/tmp/image "$DISK"
  start_checker holder hold anonymous 24 paged
  await_successor none
  fsfreeze --freeze "$DISK"
  pause_donors
  mkdir /tmp/other
  paged page_checker hold anonymous 24 /tmp/other &
  await "grep -q percpu_rwsem_wait /proc/$server/task/*/stack"
  cat "$CLUSTER"/host[123]/agent.pid | xargs kill -CONT
  await "[ -e /tmp/other/filled ]"
}

# within SECONDS CONDITION: otherwise the disk is thawed, and the scene will end with status 3.
within() {
  for _ in $(seq "$1"); do
    ! eval "$2" || return 0
    sleep 1
  done
  verdict=3
  fsfreeze --unfreeze "$DISK"
}

end_scene() {
  finish_checker holder 0
  echo "script ended with status ${verdict:-0}"
  reboot -n -f
}

the_standby_takes_over() {
  hang_a_write
  kill -KILL "$server"
  touch /tmp/holder/stop
  within 60 "[ -s /tmp/holder/status ]"
  end_scene
}

swap_off_ends() {
  hang_a_write
  (spillway swap off --force && touch /tmp/off) &
  within 60 "[ -e /tmp/off ]"
  [ -n "${verdict:-}" ] || fsfreeze --unfreeze "$DISK" # A new volume needs the disk.
  start_checker next hold anonymous 24 paged
  finish_checker next 0
  end_scene
}
