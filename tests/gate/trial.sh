# shellcheck shell=dash
# The guest's side of the gate. Each job runs in a plain cgroup, under limits that are written once,
# and starts at once, without waiting for the agent to find it.
dmesg -n 1 # The serial console is slow enough to cause stalls.
echo y >/sys/kernel/mm/lru_gen/enabled
spillway run --memory 16M -- true # A host of `cluster up` has no swap before its first container.

# Longer than the 2 s for which memory.high puts a thread to sleep.
QUIET_SECONDS=3
# Under memory.high a job may creep on for minutes.
LONGEST_STALL_SECONDS=30

SWAP=/run/spillway-swap

server() { kill "-$1" "$(cat $SWAP/server.pid)"; }
field() { awk -v name="$2" '$1 == name { print $2 }' "$1"; }
job_runs() { kill -0 "$job" 2>/dev/null; }

# start_job NAME MEMORY_MAX MEMORY_HIGH MEMORY_SWAP_MAX COMMAND: sets $cgroup and $job.
start_job() {
  cgroup=/sys/fs/cgroup/$1
  mkdir "$cgroup"
  echo "$2" >"$cgroup/memory.max"
  echo "$3" >"$cgroup/memory.high"
  echo "$4" >"$cgroup/memory.swap.max"
  # With no end to its allowance, the trial is of the kernel alone. The agent leaves a claimed cgroup to its claimant.
  [ "$4" != max ] || { exec 8>"$cgroup/cgroup.kill" && flock 8; }
  sh -c "echo \$\$ >$cgroup/cgroup.procs && exec $5" >"/tmp/$1.output" &
  job=$!
}

await_limit() {
  while job_runs && ! grep -q -E '^(high|max) [1-9]' "$cgroup/memory.events"; do usleep 100000; done
}

# Returns once the job has neither grown nor tried to, or has ended.
await_standstill() {
  local before='' now quiet=0
  for _ in $(seq $LONGEST_STALL_SECONDS); do
    now=$(cat "$cgroup/memory.current" "$cgroup/memory.swap.current" "$cgroup/memory.events")
    if [ "$now" = "$before" ]; then quiet=$((quiet + 1)); else quiet=0; fi
    { job_runs && [ $quiet -lt $QUIET_SECONDS ]; } || break
    before=$now
    sleep 1
  done
}

# Paging is slow under emulation, so a burst goes on to check its pages once it has met its fault.
end_growth() { [ "$(cat "/proc/$job/comm" 2>/dev/null)" != burst ] || kill -USR1 "$job"; }

# Each fault lets the job run into it.
fault_none() { :; }

# No fault either. The job is ended once its first pages have left, which makes for many more trials.
fault_cut() {
  local paged=0
  while job_runs && [ "$paged" -lt 1048576 ]; do
    usleep 50000
    read -r paged <"$cgroup/memory.swap.current"
  done
  kill -TERM "$job" 2>/dev/null
}

fault_stopped() {
  await_limit
  await_standstill
  writeback=$(field /proc/vmstat nr_writeback)
}

fault_slow() {
  await_limit
  for _ in $(seq 10); do
    usleep 280000
    server CONT
    usleep 20000
    server STOP
  done
}

fault_killed() {
  local former successor standby
  await_limit
  sleep 1
  read -r former <$SWAP/serving
  server KILL
  until read -r successor <$SWAP/serving && [ "$successor" != "$former" ] &&
    read -r standby <$SWAP/standby.pid && [ "$standby" != "$successor" ]; do usleep 200000; done
}

# Merged requests let the most pages into the queues. They are off while some page has no spare copy.
await_merging() {
  for _ in $(seq 600); do
    grep -q 2 /sys/block/ublkb*/queue/nomerges || return 0
    usleep 100000
  done
  echo "merging is off"
}

# trial NUMBER MGLRU HUGE_PAGES FAULT MEMORY_MAX MEMORY_HIGH MEMORY_SWAP_MAX COMMAND
# With "-" for MGLRU, that stays as Spillway has set it.
trial() {
  local status writeback=0
  [ "$2" = - ] || echo "$2" >/sys/kernel/mm/lru_gen/enabled
  echo "$3" >/sys/kernel/mm/transparent_hugepage/enabled
  await_merging
  dmesg -c >/dev/null
  case $4 in stopped | slow | killed) server STOP ;; esac
  start_job "trial$1" "$5" "$6" "$7" "$8"
  "fault_$4"
  [ "$4" = none ] || { end_growth; server CONT; }
  wait "$job"
  status=$?
  dmesg | sed -n "/invoked oom-killer/,/Killed process/ { s/^\[[^]]*\]/REPORT $1/p; /Killed process/q }" |
    grep -E 'invoked|usage| (anon|shmem|kernel|swapcached|file_writeback|(in)?active_anon|pgscan|pgsteal) '
  echo "TRIAL $1 status=$status kills=$(field "$cgroup/memory.events" oom_kill)" \
    "swap_peak=$(cat "$cgroup/memory.swap.peak") writeback=$((writeback * 4096))" \
    "output=$(md5sum <"/tmp/trial$1.output" | cut -d ' ' -f 1) uptime=$(cut -d . -f 1 /proc/uptime)"
  rmdir "$cgroup"
  # The next job must find the queues empty, or it would wait sooner than one that is alone.
  while grep -q '[1-9]' /sys/block/ublkb*/inflight; do usleep 100000; done
}
