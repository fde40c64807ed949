# shellcheck shell=dash disable=SC2016,SC2154
# An inner cgroup may hold 96 MiB. It has a server of 56, and a runaway. The kernel would kill the runaway alone, since the
# server is `protected` from it, or since the runaway's `shared` memory is larger. In the control nothing is paged.
start_lone_host
worker="$top/outer/worker"
mkdir -p "$worker"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
echo 0 >"$worker/memory.swap.max"
if [ "$why" = protected ]; then
  limit=96M score=-1000 growth="grow 4"
else
  limit=160M score=0 growth="share 4"
fi
echo $limit >"$worker/memory.max"
if ! is_control; then
  start_job attach spillway attach --cgroup "$top/outer" --memory 32M
  await "grep -q 'attached to' /tmp/attach/output"
fi
start_job server in_cgroup outer/worker unlimited sh -c "echo $score >/proc/self/oom_score_adj; exec page_checker hold anonymous 56 ."
await "has_filled_or_ended server"
mkfifo /tmp/orders
start_job runaway in_cgroup outer/worker unlimited sh -c 'exec puppet </tmp/orders'
exec 3>/tmp/orders
trap '' PIPE
steps=0
until [ -s /tmp/runaway/status ]; do
  echo "$growth" >&3 || true
  steps=$((steps + 1))
  await '[ "$(grep -c ok /tmp/runaway/output)" -ge $steps ] || [ -s /tmp/runaway/status ]'
  usleep 300000
done
end_job server
say "the runaway ended after $steps steps, and the server with $status"
finish_checker server 0
