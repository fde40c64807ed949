# shellcheck shell=dash
# The kernel's settings while swap is on. test_host_tuning.py runs these after guest.sh.
HUGE=/sys/kernel/mm/transparent_hugepage
SIZE=$HUGE/hugepages-64kB
contained() { spillway run --memory 16M -- "$@"; }

expect_huge_pages() {
  grep -qF "[$1]" $SIZE/enabled || fail "private memory has $(cat $SIZE/enabled), not $1"
}

huge_pages_leave_whole_until_swap_is_off() {
  echo madvise >$HUGE/enabled
  start_checker holder hold anonymous 32 contained
  expect_huge_pages always
  [ "$(cat $SIZE/stats/swpout)" -gt 0 ] || fail "no huge page was paged out in one piece"
  spillway doctor | grep -q "64kB/enabled is always .* then never" || fail "doctor does not show it"
  finish_checker holder 0
  spillway swap off
  expect_huge_pages never
}

the_operators_choices_stay() {
  echo never >$HUGE/enabled
  contained true
  expect_huge_pages never
  spillway swap off
  echo madvise | tee $HUGE/enabled >$SIZE/enabled
  contained true
  expect_huge_pages madvise
  spillway swap off
  expect_huge_pages madvise
  echo never >$SIZE/enabled
}

recovery_restores_the_host() {
  contained true
  expect_huge_pages always
  for signal in STOP KILL; do
    for file in /var/tmp/cluster/host0/agent.pid /run/spillway-swap/standby.pid /run/spillway-swap/server.pid; do
      await "[ -s $file ]"
      kill -$signal "$(cat $file)"
    done
  done
  await "spillway swap recover && [ ! -e /run/spillway-swap/settings ]"
  expect_huge_pages never
}

# With `compressed_tier = true`, on cgroup v2. The start of the file is the first to leave.
the_tier_is_charged() {
  yes "$(seq 300)" | head -c 4000000 >/tmp/part
  # shellcheck disable=SC2016
  spillway run --memory 256M -- sh -ec '
    for _ in $(seq 85); do cat /tmp/part; done >/dev/shm/text
    cat "/sys/fs/cgroup/$(cut -d : -f 3 /proc/self/cgroup)/memory.zswap.current" >/tmp/charged
    for part in 0 5 10 15 20; do dd if=/dev/shm/text bs=4000000 skip=$part count=1 status=none | cmp - /tmp/part; done
    rm /dev/shm/text' || fail "the bytes are wrong"
  say "the tier took $(cat /tmp/charged) bytes"
  [ "$(cat /tmp/charged)" -gt 8000000 ] || fail "that is too little"
  [ "$(cat /tmp/charged)" -lt 90000000 ] || fail "that is too much"
  spillway swap off
  grep -q N /sys/module/zswap/parameters/enabled || fail "zswap was left on"
}

# With `compressed_tier = true`. Even compressed, these pages are too many for the limit.
the_tier_does_not_fill_the_limit() {
  { head -c 1800 /dev/urandom && head -c 2296 /dev/zero; } >/tmp/part
  for _ in $(seq 10); do cat /tmp/part /tmp/part >/tmp/twice && mv /tmp/twice /tmp/part; done
  # shellcheck disable=SC2016
  spillway run --memory 64M --total 264M -- sh -ec '
    for _ in $(seq 50); do cat /tmp/part; done >/dev/shm/text
    dd if=/dev/shm/text bs=4M count=1 status=none | cmp - /tmp/part
    rm /dev/shm/text' || fail "the job did not end well within its total"
}
