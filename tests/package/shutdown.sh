# shellcheck shell=bash
# Follows under_systemd.sh.

# No donor is within reach once the network has stopped, so that gives the scene's status.
judge_when_the_network_stops() {
  sed --in-place 's/^ExecStopPost=.*/ExecStopPost=sh -c "test -e \/run\/rebooting || reboot -ff"/' \
    /etc/systemd/system/checks.service
  cat >/root/judge <<'END'
status=0
if grep --quiet ublk /proc/swaps; then status=3; fi
printf '%s\n' "$(cat /proc/swaps)" "script ended with status $status" >/dev/ttyS0
stty --file /dev/ttyS0 drain -echo
echo b >/proc/sysrq-trigger
END
  cat >/etc/systemd/system/net.service <<END
[Unit]
Before=network-online.target
Wants=network-online.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=sh /root/judge
END
  systemctl daemon-reload
  systemctl start net
}

# It leaves a file in /dev/shm, and takes longer to stop than Spillway.
start_job() {
  start_host
  systemd-run --quiet --unit job --slice spillway.slice --property MemoryMax=32M --property MemorySwapMax=256M --property After=net.service \
    --property 'ExecStop=sh -c "while systemctl list-jobs | grep --quiet spillway.service; do sleep 1; done"' \
    sh -c 'until [ -e /run/go ]; do sleep 0.3; done; head -c 32M /dev/urandom >/dev/shm/file
      (echo grow 64; sleep 1000) | puppet >/run/answer'
  eventually status_says '.containers != []'
  touch /run/go
  eventually grep --quiet --no-messages ok /run/answer
}

# swap_is_off_before_the_network_after COMMAND...
swap_is_off_before_the_network_after() {
  judge_when_the_network_stops
  start_job
  "$@"
  touch /run/rebooting
  systemctl reboot
  sleep infinity
}

service_is_inactive() { [ "$(systemctl is-active spillway)" = inactive ]; }

end_agent() {
  systemctl kill --kill-whom main spillway
  eventually service_is_inactive
}

# Its pages do not fit its limit.
have_a_stop_refused() {
  systemctl stop spillway-swap || true
  swap_is_on || fail "the stop was not refused"
  eventually systemctl is-active --quiet spillway
}
