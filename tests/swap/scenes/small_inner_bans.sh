# shellcheck shell=dash disable=SC2016,SC2154
# Four inner cgroups may not swap, and together outgrow the resident size. Each job fits its own limit.
start_lone_host
mkdir "$top/outer"
echo +memory >"$top/outer/cgroup.subtree_control"
echo 256M >"$top/outer/memory.max"
for name in a b c d; do
  mkdir "$top/outer/$name"
  echo 16M >"$top/outer/$name/memory.max"
  echo 0 >"$top/outer/$name/memory.swap.max"
done
start_job attach spillway attach --cgroup "$top/outer" --memory 32M
await "grep -q 'attached to' /tmp/attach/output"
for name in a b c d; do
  start_checker $name hold anonymous 12 in_cgroup outer/$name unlimited
done
for name in a b c d; do
  finish_checker $name 0
done
