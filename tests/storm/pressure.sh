# shellcheck shell=dash
# What test_pressure.py runs in the guest: a donor shares a cgroup with a job that thrashes its page
# cache. Cache counts as available, so only the kernel's stall figures can tell the agent to yield.
set -e
cgroup=/sys/fs/cgroup/host
donor=/var/tmp/cluster/host1

figure() {
  spillway status --agent $donor/agent.sock --json | grep -o "\"$1\": *[0-9]*" |
    head -1 | grep -o '[0-9]*$'
}

in_cgroup() {
  sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' $cgroup "$@"
}

mkdir $cgroup
echo 64M >$cgroup/memory.max
dd if=/dev/zero of=/var/tmp/file bs=1M count=48 oflag=direct

kill "$(cat $donor/agent.pid)"
while [ -S $donor/agent.sock ]; do sleep 0.1; done
sed -i -e '/^pressure_percent/d' -e "1i watch_cgroup = \"$cgroup\"" $donor/agent.toml
in_cgroup spillway agent --config $donor/agent.toml &
until [ -S $donor/agent.sock ]; do sleep 0.1; done

spillway lend --agent /var/tmp/cluster/host3/agent.sock 0
mkfifo /tmp/orders
spillway_bench load --size 32M --rate 20 -- "$SPILLWAY_AGENT" </tmp/orders >/tmp/answers &
load=$!
exec 3>/tmp/orders
echo fill >&3
until [ "$(wc -l </tmp/answers)" = 2 ]; do sleep 0.1; done
spillway lend --agent /var/tmp/cluster/host3/agent.sock 256M
[ "$(figure lent_bytes)" -ge $((32 << 20)) ]
[ "$(figure reclaims)" = 0 ]

# The file fits only once the donor has made way.
until [ "$(figure lent_bytes)" -le $((16 << 20)) ]; do
  in_cgroup dd if=/var/tmp/file of=/dev/null bs=4k
done
grep 'oom_kill 0' $cgroup/memory.events
[ "$(figure dropped_bytes)" = 0 ]
[ "$(figure late_reclaims)" = 0 ]

echo verify >&3
exec 3>&-
wait $load
[ "$(grep -c '"wrong_pages": 0, "lost_pages": 0' /tmp/answers)" = 3 ]
