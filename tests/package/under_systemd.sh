# shellcheck shell=bash
# What the scenes of under_systemd.py have in common.
set -eu -o pipefail
dmesg -n 1

# The first TCP connection has the kernel patch itself, which qemu's other threads can miss: see vm_init.sh.
echo 0 | tee /sys/devices/system/cpu/cpu[1-9]*/online >/dev/null || true
(: </dev/tcp/127.0.0.1/1) 2>/dev/null || sleep 0.5
echo 1 | tee /sys/devices/system/cpu/cpu[1-9]*/online >/dev/null || true

config=/etc/spillway/agent.toml
others=/var/tmp/others

fail() {
  echo "FAILED: $*"
  journalctl --unit 'spillway*' --lines 30 --no-pager --output cat
  exit 1
} >&2

# Or `set -e` would end a scene without a word.
set -E
trap '((BASH_SUBSHELL > 0)) || fail "$BASH_COMMAND, in ${FUNCNAME[*]:-}: $(cat /tmp/log 2>/dev/null)"' ERR

bug_shows() {
  echo "THE BUG SHOWS: $*"
  exit 3
}

eventually() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    ((SECONDS < deadline)) || fail "waited in vain for: $*"
    sleep 0.3
  done
}

status_says() { spillway status --json 2>/dev/null | jq --exit-status "$1" >/dev/null; }
swap_is_on() { grep --quiet ublk /proc/swaps; }
somebody_was_oom_killed() { ! grep --quiet --line-regexp 'oom_kill 0' /proc/vmstat; }

# start_donors [LINE OF agent.toml]: they stand for other machines, so a shutdown leaves them alone until its very end.
start_donors() {
  systemd-run --quiet --scope --slice -.slice --property DefaultDependencies=no \
    spillway cluster up --dir $others --hosts 2 --racks 2 --lend 300M --slab 4M --delay-us 0 >/dev/null
  install -D --mode 600 $others/secret /etc/spillway/secret
  cat >$config <<END
${1:-}
rack = "ours"
listen = "127.0.0.1:7460"
secret_file = "secret"
slab = "4M"
peers = [$(sed -n 's/^listen = \(.*\)/{ address = \1 },/p' $others/host*/agent.toml | tr -d '\n')]
END
}

start_host() {
  start_donors "$@"
  systemctl start spillway
  test -e /run/spillway-swap/on
}

# start COMMAND...: it runs a puppet, which `ask` then talks to.
start() {
  mkfifo /tmp/in /tmp/out
  "$@" </tmp/in >/tmp/out 2>/tmp/log &
  exec 5>/tmp/in 6</tmp/out
  ask pid >/tmp/pid
}

# start_service OPTION...
start_service() {
  start systemd-run --quiet --pipe --unit job --slice spillway.slice --property MemorySwapMax=256M "$@" puppet
  eventually status_says '.containers != []'
}

ask() {
  local answer
  echo "$*" >&5
  read -r -t "${PATIENCE:-100}" answer <&6 && echo "$answer"
}

tell() { [ "$(ask "$@")" = ok ] || fail "the job could not $*: $(cat /tmp/log)"; }
