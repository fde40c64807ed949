# shellcheck shell=dash disable=SC2154
# A container with no cgroup namespace has moved into a cgroup of its own, whose limit is $INNER_LIMIT, before the agent starts.
id=$(printf '%064d' 7)
runc() {
  sed -i 's/, {"type": "cgroup"}//' "$3/config.json"
  command runc "$@"
}
start_container "$id" "\"limit\": $((32 * MIB))" '' 'touch filled; until [ -e go ]; do sleep 1; done; exec dd if=/dev/zero of=/dev/null bs=48M count=1'
await "[ -e /tmp/$id/filled ]"
container=$top/jobs/$id
mkdir "$container/inner"
# shellcheck disable=SC2016
await 'for process in $(cat "$container/cgroup.procs"); do echo $process >"$container/inner/cgroup.procs"; done
  echo +memory >"$container/cgroup.subtree_control"'
echo "$INNER_LIMIT" >"$container/inner/memory.max"
start_lone_host "attach_under = \"$top/jobs\""
await "spillway status --json | grep -q 'jobs/$id\"'"
touch "/tmp/$id/go"
end_job "$id"
[ "$status" = 0 ] || fail "its status is $status"
