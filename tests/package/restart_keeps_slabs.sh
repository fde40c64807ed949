# shellcheck shell=bash
# Follows under_systemd.sh.

slabs_in_memory() { find /run/spillway-slabs -name '[0-9]*' | wc --lines; }
was_restarted() { (($(systemctl show --value --property NRestarts spillway) > 0)); }

# restart_keeps_slabs FILE_SYSTEM
# The service lends to a device on another host, whose only other donor is then killed.
restart_keeps_slabs() {
  local device="nbd+unix:///?socket=/run/nbd.sock" slabs
  start_host $'lend = "200M"\nunsaved_limit = "1T"'
  [[ $(findmnt --noheadings --output FSTYPE /run/spillway-slabs) == "$1" ]] || fail "the slabs are not in a $1"
  echo "peers = [{ address = \"127.0.0.1:7460\" }, { $(sed -n 's/^listen/address/p' $others/host1/agent.toml) }]" >/tmp/peers
  sed --in-place --expression '/^peers/,$d' $others/host0/agent.toml
  cat /tmp/peers >>$others/host0/agent.toml
  spillway reload --agent $others/host0/agent.sock
  systemd-run --quiet --unit device spillway device --agent $others/host0/agent.sock --size 16M --nbd /run/nbd.sock
  eventually test -S /run/nbd.sock
  head --bytes 16M /dev/urandom >/tmp/data
  nbdcopy /tmp/data "$device"
  systemctl kill --signal STOP device
  kill -KILL "$(cat $others/host1/agent.pid)"
  slabs=$(slabs_in_memory)
  ((slabs >= 4)) || fail "only $slabs slabs are lent"

  systemctl restart spillway
  status_says ".lent_bytes == $slabs * 4194304 and .parked_bytes == 0" || fail "a restart cost slabs"
  systemctl kill --kill-whom main --signal KILL spillway
  eventually was_restarted
  eventually status_says ".lent_bytes == $slabs * 4194304"
  systemctl kill --signal CONT device
  nbdcopy "$device" - | cmp - /tmp/data || fail "the pages are not intact"

  systemctl stop device
  systemctl stop spillway
  (($(slabs_in_memory) == 0)) || fail "a stop left slabs in memory"
}
