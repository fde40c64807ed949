# shellcheck shell=dash disable=SC2154
# The host's owner adds swap while a job is paged. It follows default_engine.sh.
restart_with ''
start_checker job hold anonymous 32 spillway run --memory 16M --
dd if=/dev/zero of=/var/tmp/own bs=1M count=64 && chmod 600 /var/tmp/own && mkswap /var/tmp/own
swapon /var/tmp/own
spillway run --memory 16M -- true 2>&1 | grep 'swap of its own' || fail "one more job keeps the host's swap closed"
finish_checker job 0
await "! has_our_swap"
start_checker bystander hold anonymous 32 in_cgroup lasting 16
finish_checker bystander 0
expect_refusal 'swap of its own'
