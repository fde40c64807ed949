# shellcheck shell=bash disable=SC2154
# Follows under_systemd.sh.

# add_unit NAME COMMAND LINES: it runs the command when it is stopped.
add_unit() {
  printf '%s\n' '[Unit]' "${@:3}" '[Service]' Type=oneshot RemainAfterExit=yes "ExecStop=$2" \
    >"/etc/systemd/system/$1.service"
}

# The scene's status is 3 if it is left to systemd to turn swap off, and else comes at the shutdown's very end.
judge_the_shutdown() {
  sed --in-place 's/^ExecStopPost=.*/ExecStopPost=sh -c "test -e \/run\/rebooting || reboot -ff"/' \
    /etc/systemd/system/checks.service
  cat >/root/conclude <<'END'
printf '%s\n' "$(cat /proc/swaps)" "script ended with status $1" >/dev/ttyS0
stty --file /dev/ttyS0 drain -echo
echo b >/proc/sysrq-trigger
END
  add_unit judge 'sh -c "! grep ublk /proc/swaps || sh /root/conclude 3"' \
    DefaultDependencies=no Before=swap.target Conflicts=shutdown.target
  install -D /dev/stdin /lib/systemd/system-shutdown/judge <<'END'
#!/bin/sh
test -e /run/saved && ! pgrep spillway-swap
sh /root/conclude $?
END
  add_unit net "sh -c 'kill -STOP $(cat "$others"/host*/agent.pid | xargs)'" \
    Before=network-online.target Wants=network-online.target
  systemctl daemon-reload
  systemctl start judge net
}

# start_job HOW_IT_SAVES OPTION...: it leaves a file in /dev/shm.
start_job() {
  systemd-run --quiet --unit job --slice spillway.slice --property MemoryMax=32M --property MemorySwapMax=256M --property After=net.service \
    --property "ExecStop=sh -c '$1 && touch /run/saved'" "${@:2}" \
    sh -c 'until [ -e /run/go ]; do sleep 0.3; done; head -c 32M /dev/urandom | tee /dev/shm/file >/var/tmp/copy
      (echo grow 64; sleep 1000) | puppet >/run/answer'
  eventually status_says '.containers != []'
  touch /run/go
  eventually grep --quiet --no-messages ok /run/answer
}

shut_down() {
  echo "shutting down"
  touch /run/rebooting
  systemctl reboot
  sleep infinity
}

with_dead_donors() {
  start_host
  judge_the_shutdown
  start_job true
  systemctl stop job
  # shellcheck disable=SC2046
  kill -KILL $(cat "$others"/host*/agent.pid)
  shut_down
}

# Bug 2285. The slice is open, as for Slurm, and stays charged for the file.
with_dead_donors_and_a_job_among_the_services() {
  start_host
  mkdir /etc/systemd/system/service.d
  printf '[Service]\nMemorySwapMax=0\n' >/etc/systemd/system/service.d/10-no-swap.conf
  systemctl daemon-reload
  systemctl set-property system.slice MemorySwapMax=1P
  judge_the_shutdown
  systemd-run --quiet --scope --slice system.slice --property MemoryMax=32M --property MemorySwapMax=256M \
    sh -c 'until [ -e /run/go ]; do sleep 0.3; done; head -c 64M /dev/urandom >/dev/shm/file' &
  eventually status_says '.containers != []'
  touch /run/go /run/saved
  wait $!
  # shellcheck disable=SC2046
  kill -KILL $(cat "$others"/host*/agent.pid)
  shut_down
}

with_a_job_that_stops_after_spillway() {
  start_host
  judge_the_shutdown
  start_job 'cmp /dev/shm/file /var/tmp/copy' --property Before=spillway.service
  systemctl set-property spillway.slice MemoryMax=64M
  shut_down
}

# It runs on when all services have stopped. Its donors are silent until then.
with_a_job_that_outlasts_the_services() {
  start_host
  judge_the_shutdown
  cat >/root/judge <<END
kill -CONT $(cat "$others"/host*/agent.pid | xargs)
touch /run/late
timeout 60 sh -c 'until grep --quiet ended /run/answer; do sleep 1; done'
cat /run/answer >/dev/ttyS0
test "\$(xargs </run/answer)" = 'ok ok ended'
sh /root/conclude \$?
END
  add_unit judge 'sh /root/judge' DefaultDependencies=no Before=swap.target After=dev-ublkb{0..3}.swap \
    Conflicts=shutdown.target
  systemctl daemon-reload
  systemd-run --quiet --unit job --slice -.slice --property MemoryMax=32M --property MemorySwapMax=256M --property DefaultDependencies=no \
    --property StandardOutput=append:/run/answer --property 'ExecStopPost=echo ended' \
    sh -c '(until [ -e /run/go ]; do sleep 0.3; done; echo grow 64
      until [ -e /run/late ]; do sleep 0.3; done; echo check) | puppet'
  eventually status_says '.containers != []'
  touch /run/go
  eventually grep --quiet ok /run/answer
  # shellcheck disable=SC2046
  kill -STOP $(cat "$others"/host*/agent.pid)
  shut_down
}

# A service that is not paged maps a file that a job has left. It saves that as it stops, while the donors are
# silent for longer than a forced `swap off` would wait.
with_a_service_that_maps_a_left_file() {
  start_host
  judge_the_shutdown
  start_job true
  systemctl stop job
  cat >/root/keeper.py <<'END'
import mmap, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
left = mmap.mmap(os.open("/dev/shm/file", os.O_RDWR), 0)
open("/run/mapped", "w")
signal.sigwait([signal.SIGTERM])
assert left[:] == open("/var/tmp/copy", "rb").read()
open("/run/saved", "w")
END
  systemd-run --quiet --unit keeper --property TimeoutStopSec=5min --property After=net.service \
    --property 'ExecStopPost=sh -c "test -e /run/saved || sh /root/conclude 1"' python3 /root/keeper.py
  eventually test -e /run/mapped
  rm /run/saved
  local donors
  donors=$(cat "$others"/host*/agent.pid | xargs)
  systemd-run --quiet --slice -.slice --property DefaultDependencies=no \
    sh -c "while systemctl is-active --quiet spillway-swap; do sleep 1; done; sleep 30; kill -CONT $donors"
  # shellcheck disable=SC2086
  kill -STOP $donors
  shut_down
}

# The kubelet's slice and runc's scopes have no default dependencies, so systemd does not stop them.
with_a_pod() {
  start_host
  judge_the_shutdown
  printf '[Unit]\nDefaultDependencies=no\n' >/etc/systemd/system/kubepods.slice
  start_job 'cmp /dev/shm/file /var/tmp/copy' --slice kubepods.slice --property DefaultDependencies=no
  shut_down
}
