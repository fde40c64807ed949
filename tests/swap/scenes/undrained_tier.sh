# shellcheck shell=dash disable=SC2016,SC2154
# A job has filled the compressed tier, and its limit is lowered to less than that takes. In the control there is no tier.
tier=true
! is_control || tier=false
for _ in $(seq 64); do head -c 1200 /dev/urandom && head -c 2896 /dev/zero; done >/tmp/piece
for _ in $(seq 16); do cat /tmp/piece; done >/tmp/part
start_lone_host "compressed_tier = $tier"
start_job job spillway run --memory 256M -- sh -ec '
  for part in $(seq 95); do cat /tmp/part >/dev/shm/$part; done
  touch filled
  until [ -e stop ]; do sleep 1; done
  for part in 1 20 40 60 80; do cmp /dev/shm/$part /tmp/part; done
  rm /dev/shm/*'
within 200 "has_filled_or_ended job" || fail "it never filled its memory"
cgroup=$(echo "$top"/spillway-*)
is_control || [ "$(cat "$cgroup/memory.zswap.current")" -gt $((48 * MIB)) ] || fail "the tier has taken too little"
echo 32M >"$cgroup/memory.max" &
within 90 '[ -s /tmp/job/status ] || [ "$(cat "$cgroup/memory.current")" -le $((32 * MIB)) ]' || {
  [ "$(cat "$cgroup/memory.zswap.current")" -gt $((32 * MIB)) ] || fail "it stays over its limit"
  bug_shows "the tier keeps it over its limit"
}
end_job job
! grep -q "cannot be paged" /tmp/job/output || bug_shows "it was killed for its compressed pages"
finish_checker job 0
