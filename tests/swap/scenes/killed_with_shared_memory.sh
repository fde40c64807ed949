# shellcheck shell=dash disable=SC2016,SC2154
# A job with shared memory fills the pool, and is killed. In the control its memory is private.
kind=shared
! is_control || kind=private
start_job job spillway run --memory 32M -- growing_table $kind 300
await "spillway status | grep -q 'waiting for room' || ! sleep 1"
program=$(pidof growing_table)
switches() { grep ctxt_switches "/proc/$program/status"; }
await '[ "$(switches)" = "$(sleep 5 && switches)" ]'
kill -KILL "$program"
if ! within 30 "[ ! -e /proc/$program ]"; then
  ! grep -q shmem_swapin "/proc/$program/stack" || bug_shows "it still waits for a shared page"
  await "[ ! -e /proc/$program ]"
fi
echo "script ended with status 0"
reboot -n -f # An orderly end could wait for the device.
