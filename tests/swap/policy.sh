# shellcheck shell=dash
# The policy on the kernels that users have. It follows guest.sh and real_host.sh.

joins() { sed -n 's/^thp_collapse_alloc //p' /proc/vmstat; }

# grow_slowly MIB JOINS: in steps that an emulated agent can follow, and then checks every page. How much that agent
# leaves to the kernel depends on the machine, so the job goes on, up to four times as far, until that many joins.
grow_slowly() {
  local grown=0 wanted=$(($(joins) + $2))
  while [ $grown -lt "$1" ] || { [ "$(joins)" -lt $wanted ] && [ $grown -lt $((4 * $1)) ]; }; do
    echo "grow 4"
    usleep $((grown < $1 ? 200000 : 600000))
    grown=$((grown + 4))
  done
  echo check
}

# page_a_job MGLRU HUGE_PAGES: sets `huge` to the MiB that left as huge pages.
page_a_job() {
  echo "$1" >/sys/kernel/mm/lru_gen/enabled
  echo "$2" >/sys/kernel/mm/transparent_hugepage/enabled
  : >/var/tmp/host/agent.log
  grow_slowly 144 "$([ "$2" = madvise ] && echo 6 || echo 0)" | spillway run --memory 96M -- puppet >/dev/null || fail "the job failed"
  await "grep 'the policy paged out' /var/tmp/host/agent.log"
  huge=$(sed -n 's/.*the policy paged out \([0-9]*\) MiB of huge.*/\1/p' /var/tmp/host/agent.log)
}

# policy_chooses MGLRU HUGE_PAGES
policy_chooses() {
  page_a_job "$1" "$2"
  spillway doctor | grep "so pages leave joined" || fail "doctor does not say that pages are joined"
  [ "$huge" -ge 8 ] || fail "with MGLRU $1 and huge pages $2, only $huge MiB left as huge pages"
}

policy_obeys_never() {
  echo never >/sys/kernel/mm/transparent_hugepage/enabled
  local before
  before=$(joins)
  page_a_job n never
  spillway doctor | grep "no pages are joined.*huge pages are off" || fail "doctor does not say why no pages are joined"
  [ "$(joins)" = "$before" ] || fail "$(($(joins) - before)) regions were joined, though huge pages are off"
}

# try_habits NAME: each has a container of its own, and leaves its charge in /tmp/NAME-HABIT.
try_habits() {
  local habit container
  for habit in $(paged_habits); do
    container="$1-$habit"
    in_closed_cgroup service unlimited dd if=/dev/zero of=/dev/shm/template bs=1M count=32 2>/dev/null
    mkdir "${top:?}/$container"
    echo 80M >"$top/$container/memory.max"
    echo 400M >"$top/$container/memory.swap.max"
    [ "$1" = plain ] || await "! grep -q max $top/$container/memory.high"
    in_cgroup "$container" 80 paged_habits "$habit" >"/tmp/$container" || fail "$habit failed under $1 swap"
    rm /dev/shm/template
  done
}

habits_fare_as_under_plain_swap() {
  local habit plain paged before
  echo madvise >/sys/kernel/mm/transparent_hugepage/enabled
  echo n >/sys/kernel/mm/lru_gen/enabled
  fallocate -l 400M /swap
  mkswap /swap >/dev/null
  swapon /swap
  try_habits plain
  swapoff /swap
  start_lone_host
  before=$(joins)
  try_habits spillway
  say "$(($(joins) - before)) regions were joined"
  for habit in $(paged_habits); do
    plain=$(cat "/tmp/plain-$habit") paged=$(cat "/tmp/spillway-$habit")
    say "$habit is charged $plain MiB under plain swap, and $paged under the policy"
    [ "$paged" -le $((plain + 6)) ] || touch /tmp/overcharged
  done
  [ ! -e /tmp/overcharged ] || fail "the policy has raised a charge"
  [ $(($(joins) - before)) -ge 8 ] || fail "too few joins to show anything"
}
