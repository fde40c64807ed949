# shellcheck shell=dash disable=SC2154
# `attach` gets SIGTERM just as the agent begins to reclaim the page cache that fills the container.
start_lone_host
truncate -s 300M /tmp/large
start_checker job hold anonymous 8 in_cgroup full 256
mkfifo /tmp/said
for _ in 1 2 3; do
  in_cgroup full 256 dd if=/tmp/large of=/dev/null bs=1M status=none
  spillway attach --cgroup "$top/full" --memory 32M --announce >/tmp/said 2>/tmp/log &
  read -r _ </tmp/said
  kill $!
  await "grep 'let go\|letting go' /tmp/log"
  grep -q 'letting go' /tmp/log || fail "it has forgotten the signal"
  wait $!
done
finish_checker job 0
