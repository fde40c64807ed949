# shellcheck shell=dash disable=SC2016,SC2154
# A job locks more than its limit. It must be killed for that, and not wait.
start_lone_host
for limit in 8M 16M 32M; do
  start_job job spillway run --memory $limit --total 600M -- sh -c 'truncate -s 96M index && exec lock_file index filled'
  await '[ -s /tmp/job/status ]'
  grep "killing the container: memory that is locked" /tmp/job/output || fail "it has ended: $(cat /tmp/job/output)"
  rm /tmp/job/index
done
