# shellcheck shell=dash disable=SC2016,SC2034
# What the guests' scripts in this folder have in common.
set -eu
dmesg -n 1 # The serial console is slow enough to cause stalls.

KINDS="anonymous tmpfs memfd fork"
LONGEST_STALL_MS=2000
MIB=1048576
if [ -d /sys/fs/cgroup/memory ]; then
  top=/sys/fs/cgroup/memory limit_file=memory.limit_in_bytes peak_file=memory.max_usage_in_bytes
else
  top=/sys/fs/cgroup limit_file=memory.max peak_file=memory.peak
fi

fail() {
  exec >/dev/console
  set +e
  echo "FAILED: $*"
  grep -l '^State:.D' /proc/*/task/*/status 2>/dev/null | head -n 4 | while read -r status; do
    cat "${status%status}comm" "${status%status}stack" | head -n 12
  done
  dmesg | tail -n 10
  find /var/tmp/cluster/host0 /var/tmp/host -name '*.log' -exec tail -n 30 {} + 2>/dev/null
  last_warnings
  echo "script ended with status 1"
  reboot -n -f # An orderly end could wait for the device.
}

# guests.py has each check call this first, so that a failure can name it.
begin_check() { echo "check: $1" >/dev/console; }

say() {
  echo "[$(cut -d ' ' -f 1 /proc/uptime)] $*"
}

# For what processors that are too slow can cause (bugs 380 and 932). The scene
# goes on, so that all else is still checked, and `conclude` then gives a status of its own.
fall_behind() {
  say "BEHIND: $*"
  touch /tmp/behind
}

conclude() { [ ! -e /tmp/behind ] || exit 38; }

# await CONDITION: evaluates it until it is true, for a minute or more. That can outlast the guest's time, so it
# says early what it waits for. In the end it traces the condition, which shows the values that were compared.
await() {
  local tries=0
  until eval "$1" 2>/dev/null; do
    [ $((tries += 1)) != 60 ] || say "waiting until $1" >/dev/console
    [ $tries -lt 1200 ] ||
      fail "it never came true that $1; saw $( (set -x && eval "$1") 2>&1 | grep '^+' | tail -n 1)"
    usleep 50000
  done
}

is_v2() { [ $limit_file = memory.max ]; }

# in_cgroup NAME LIMIT_MIB|unlimited COMMAND...
in_cgroup() {
  local cgroup="$top/$1"
  mkdir -p "$cgroup"
  [ "$2" = unlimited ] || echo "$2M" >"$cgroup/$limit_file"
  shift 2
  sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup" "$@"
}

# in_closed_cgroup NAME LIMIT_MIB|unlimited COMMAND...: as the host's own services are, by MemorySwapMax=0.
# On version 1 it is Spillway that closes them.
in_closed_cgroup() {
  mkdir -p "$top/$1"
  ! is_v2 || echo 0 >"$top/$1/memory.swap.max"
  in_cgroup "$@"
}

is_in_swapoff() { cat /proc/[0-9]*/stack 2>/dev/null | grep -q sys_swapoff; }

# For a `swap off` that was started just after the donors were paused. It begins no swapoff while pages are
# marked as out of reach, and a slow guest may mark them first, so the mark is kept away until it has begun.
await_swapoff() { await "rm -f /run/spillway-swap/unreachable; is_in_swapoff"; }

# start_checker NAME churn|hold KIND MIB WRAPPER...: its files are in /tmp/NAME.
start_checker() {
  local folder="/tmp/$1" mode="$2" kind="$3" size="$4"
  shift 4
  rm -rf "$folder"
  mkdir "$folder"
  (
    set +e
    "$@" page_checker "$mode" "$kind" "$size" "$folder" >"$folder/output"
    echo $? >"$folder/status"
  ) &
  await "[ -e $folder/filled ] || [ -s $folder/status ]"
}

# finish_checker NAME STATUS
finish_checker() {
  touch "/tmp/$1/stop"
  await "[ -s /tmp/$1/status ]"
  [ "$(cat "/tmp/$1/status")" = "$2" ] || fail "$1 ended with $(cat "/tmp/$1/status"), not $2"
}

# Returns once a checker of each kind has got further, so that one stall is not added to the next.
await_progress() {
  for kind in $KINDS; do
    : >"/tmp/$kind/progress"
  done
  : >/tmp/fork/child-progress
  for kind in $KINDS; do
    await "[ -s /tmp/$kind/progress ] || [ -s /tmp/$kind/status ]"
    [ ! -s "/tmp/$kind/status" ] || fail "$kind ended early, with $(cat "/tmp/$kind/status")"
  done
  await "[ -s /tmp/fork/child-progress ]"
}

finish_churning() {
  for kind in $KINDS; do
    touch "/tmp/$kind/stop"
  done
  for kind in $KINDS; do
    finish_checker "$kind" 0
  done
}

# expect_no_long_stall MILLISECONDS: as much may be put down to slow processors.
# A wait is cut at each of the uptimes in $takeovers, and its longest part counts.
expect_no_long_stall() {
  for kind in $KINDS; do sed "s/$/, $kind/" "/tmp/$kind/output"; done | awk -v cuts="${takeovers:-}" '{
    done = longest = 0
    count = split(cuts, at, " ")
    for (i = 1; i <= count; i++) {
      cut = int((at[i] - $4) * 1000)
      if (cut <= 0 || cut >= $1) continue
      if (cut - done > longest) longest = cut - done
      done = cut
    }
    $1 = $1 - done > longest ? $1 - done : longest
    print }' | sort -n -r >/tmp/waits
  say "the longest waits for a page:"
  head -n 5 /tmp/waits
  read -r longest _ </tmp/waits
  [ "$longest" -gt $LONGEST_STALL_MS ] || return 0
  { [ "$longest" -le "$1" ] && [ "$longest" -le $((LONGEST_STALL_MS * 3)) ]; } || fail "that is too long"
  fall_behind "that is too long, but the processors are slow"
}

expect_no_kernel_warning() {
  ! dmesg | grep -E -A 30 'WARNING:|BUG:|Oops' || fail "the kernel has complained"
}
