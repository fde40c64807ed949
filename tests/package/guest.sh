#!/bin/bash
# Usage: guest.sh [CHECK...]
# Runs in the guest, as root. The packaged agent is one host; `cluster up` plays the others.
set -eu -o pipefail
cd /root

config=/etc/spillway/agent.toml
others=/var/tmp/others
confined=(--rm --interactive --network none --user 1000:1000 --security-opt no-new-privileges
  --cap-drop all --memory 256m)
declare -A to from

fail() {
  echo "FAILED: $*"
  tail --lines 20 /tmp/*.log
  journalctl --unit spillway --lines 60 --no-pager --output cat
  exit 1
} >&2

# eventually WHAT COMMAND...
eventually() {
  local deadline=$((SECONDS + 60))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "waited in vain until $1"
    sleep 0.2
  done
}

status_says() {
  spillway status --json 2>/dev/null | jq --exit-status "$1" >/dev/null
}

is_paged() { status_says "any(.containers[]; .name == \"$1\")"; }
is_not_paged() { status_says "all(.containers[]; .name != \"$1\")"; }

# start NAME COMMAND...: the command runs a puppet, which `tell NAME` then talks to.
start() {
  local name=$1 input output
  rm --force "/tmp/$name.in" "/tmp/$name.out"
  mkfifo "/tmp/$name.in" "/tmp/$name.out"
  "${@:2}" <"/tmp/$name.in" >"/tmp/$name.out" 2>"/tmp/$name.log" &
  exec {input}>"/tmp/$name.in" {output}<"/tmp/$name.out"
  to[$name]=$input
  from[$name]=$output
  ask "$name" pid >/dev/null
}

ask() {
  local answer
  echo "${*:2}" >&"${to[$1]}"
  read -r -t 300 answer <&"${from[$1]}" || fail "$1 did not answer '${*:2}'"
  echo "$answer"
}

tell() {
  [ "$(ask "$@")" = ok ] || fail "$1 could not ${*:2}"
}

spill() {
  tell "$1" grow 320
  tell "$1" check
  (($(ask "$1" out) >= 64 << 20)) || fail "too few of $1's pages are out"
}

all_are_intact() {
  for name in "${!to[@]}"; do tell "$name" check; done
}

run_the_guides_job() {
  local job='seq 6000000 | sort -rS1G --parallel 1 | tail -n 1'
  [ "$(spillway run --memory 256M -- sh -c "$job")" = 1 ] || fail "the guide's first job"
}

install_and_configure() {
  apt-get install --yes --quiet=2 ./spillway.deb >/dev/null
  if systemctl is-active spillway; then fail "the service started without a secret"; fi
  if spillway doctor; then fail "the doctor passed a host that is not configured"; fi

  spillway cluster up --dir $others --hosts 3 --racks 3 --lend 640M --delay-us 0 >/dev/null
  install --mode 600 $others/secret /etc/spillway/secret
  local peers
  peers=$(sed -n 's/^listen = \(.*\)/{ address = \1 },/p' $others/host*/agent.toml | tr -d '\n')
  sed --in-place $config -e 's/^#rack = .*/rack = "ours"/' -e 's/^#lend = .*/lend = "256M"/' \
    -e 's/^#listen = .*/listen = "127.0.0.1:7460"/' -e "s/^#peers = .*/peers = [$peers]/" \
    -e 's|^#attach_under =.*|attach_under = "/sys/fs/cgroup/spillway.slice"|'
  systemctl start spillway
  spillway doctor || fail "the doctor found fault"
  systemctl reload spillway
  run_the_guides_job

  install image/bin/puppet /usr/local/bin
  tar --create --directory image . | podman import --quiet - puppets >/dev/null
  echo '{"iptables": false, "bridge": "none"}' >/etc/docker/daemon.json
  systemctl reset-failed
  systemctl restart docker
  tar --create --directory image . | docker import - puppets >/dev/null
}

podman_calls_the_hook() {
  local status=0
  echo grow 320 | podman run "${confined[@]}" puppets /bin/puppet || status=$?
  [ $status = 137 ] || fail "a container without the annotation gave $status"

  start podman podman --runtime crun run "${confined[@]}" --name paged \
    --annotation spillway.enable=true --annotation spillway.borrow-limit=128M puppets /bin/puppet
  spill podman
  local id
  id=$(podman ps --format '{{.ID}}')
  is_paged "$id" || fail "the status lacks it: $(spillway status)"
  [ "$(podman exec paged /bin/busybox id -u)" = 1000 ] || fail "podman exec"
}

the_agent_finds_docker() {
  start docker docker run "${confined[@]}" --name paged --cgroup-parent spillway.slice \
    puppets /bin/puppet
  eventually "docker's container is paged" is_paged "docker-$(docker ps --quiet)"
  spill docker
  [ "$(docker exec paged /bin/busybox id -u)" = 1000 ] || fail "docker exec"
  docker pause paged
  docker unpause paged
  docker update --memory 300m paged
  tell docker grow 64
  tell docker check
  spillway status
}

the_agent_finds_a_service() {
  start service systemd-run --quiet --pipe --unit paged --slice spillway.slice \
    --property MemoryMax=256M --property DynamicUser=yes /usr/local/bin/puppet
  eventually "the service is paged" is_paged paged.service
  spill service
  systemctl stop paged
  unset 'to[service]'
  eventually "it has been let go of" is_not_paged paged.service
}

# systemd writes a cgroup's settings afresh when it reloads, as it does in every upgrade.
throttles_survive_systemd() {
  systemctl daemon-reload
  for file in /sys/fs/cgroup/spillway.slice/*/memory.high; do
    eventually "$file is set again" grep --quiet --invert-match max "$file"
  done
}

# A visitor's pages have two donors: the service, which is stopped, and one that is then killed.
# The visitor has a device, since the machine's swap is the service's.
stopping_drains_first() {
  local visitor=/var/tmp/visitor doomed=$others/host0
  local device="nbd+unix:///?socket=$visitor/nbd.sock"
  systemctl start spillway
  mkdir $visitor
  cat >$visitor/agent.toml <<-EOF
	host = "visitor"
	rack = "theirs"
	listen = "127.0.0.1:7470"
	socket = "agent.sock"
	secret_file = "/etc/spillway/secret"
	peers = [{ address = "127.0.0.1:7460" }, { $(sed -n 's/^listen/address/p' $doomed/agent.toml) }]
	EOF
  systemd-run --quiet --service-type notify spillway agent --config $visitor/agent.toml
  systemd-run --quiet --unit device \
    spillway device --agent $visitor/agent.sock --size 64M --nbd $visitor/nbd.sock
  eventually "the device is served" test -S $visitor/nbd.sock
  head --bytes 64M /dev/urandom >$visitor/data
  nbdcopy $visitor/data "$device"
  status_says '.lent_bytes > 0' || fail "nothing was lent"
  systemctl stop spillway
  kill -KILL "$(cat $doomed/agent.pid)"
  timeout 300 nbdcopy "$device" - | cmp - $visitor/data || fail "the visitor's pages are not intact"
  systemctl stop device # With nowhere else to go, it would hold up the next drain.
  systemctl start spillway
}

purging_turns_swap_off() {
  podman_calls_the_hook
  the_agent_finds_docker
  dpkg --purge spillway >/dev/null
  swap_is_off
  all_are_intact
  end_all
  eventually "the containers have gone" runtimes_are_idle
}

# Their names lose the /dev when the agent that turned them on has gone.
has_areas() { [ "$(grep --count "/$1" /proc/swaps)" = "$2" ]; }
swap_server() { cat /run/spillway-swap/serving; }
runs_installed_program() { [ "/proc/$(swap_server)/exe" -ef /usr/bin/spillway ]; }

start_service() {
  start "$1" systemd-run --quiet --pipe --unit "$1" --slice spillway.slice \
    --property MemoryMax=64M /usr/local/bin/puppet
  eventually "$1 is opted in" status_says "any(.containers[]; .name == \"$1.service\")"
}

# switch_to TRANSPORT
switch_to() {
  systemctl stop spillway
  sed --in-place --regexp-extended $config -e "s/^#?swap_transport =.*/swap_transport = \"$1\"/"
  systemctl start spillway
  eventually "the swap is on" has_areas "$1" 4
  spillway doctor || fail "the doctor found fault"
}

is_killed_at_its_limit() {
  [[ $(echo grow 96 | "$@") != ok ]] || fail "this was paged, though not opted in: $*"
}

swap_survives_the_service() {
  local server
  server=$(swap_server)
  systemctl restart spillway
  systemctl kill --kill-whom main --signal KILL spillway
  sleep 1
  eventually "the agent has been restarted" status_says ".containers | length == ${#to[@]}"
  [ "$(swap_server)" = "$server" ] || fail "the server has changed"
  apt-get install --yes --quiet=2 --reinstall ./upgrade.deb >/dev/null
  eventually "the server has been upgraded" runs_installed_program
  status_says '[.containers[].swapped_bytes > 0] | unique == [true]' || fail "pages have come home"
  all_are_intact
}

swap_is_off() {
  has_areas "" 0 || fail "the swap is still on"
  if pgrep spillway-swap; then fail "the server still runs"; fi
  grep --quiet max /sys/fs/cgroup/system.slice/memory.swap.max || fail "system.slice stays closed"
}

end_all() {
  for name in "${!to[@]}"; do
    echo crash >&"${to[$name]}"
    unset "to[$name]"
  done
}

stopping_turns_swap_off() {
  switch_to ublk
  start_service on-ublk
  start hooked podman --runtime crun run "${confined[@]}" --memory 64m \
    --annotation spillway.enable=true puppets /bin/puppet
  tell on-ublk grow 96
  tell hooked grow 96
  swap_survives_the_service
  is_killed_at_its_limit systemd-run --quiet --pipe --property MemoryMax=64M /usr/local/bin/puppet
  is_killed_at_its_limit docker run "${confined[@]}" --memory 64m puppets /bin/puppet
  is_killed_at_its_limit podman run "${confined[@]}" --memory 64m puppets /bin/puppet
  systemctl stop spillway
  swap_is_off
  all_are_intact
  end_all
}

runtimes_are_idle() { [ -z "$(podman ps --all --quiet)$(docker ps --all --quiet)" ]; }

runtimes_work() {
  eventually "the swap is on" has_areas ublk 4
  podman_calls_the_hook
  the_agent_finds_docker
  the_agent_finds_a_service
  swap_survives_the_service
  throttles_survive_systemd
  systemctl stop spillway
  swap_is_off
  systemctl daemon-reload
  all_are_intact
  end_all
  eventually "the containers have gone" runtimes_are_idle
}

has_another_server_than() { [ "$(swap_server)" != "$1" ] && kill -0 "$(swap_server)"; }

# kill_server_and_standby [ANOTHER PROCESS]
kill_server_and_standby() {
  local server
  server=$(swap_server)
  kill -STOP "$@" "$server"
  kill -KILL "$@" "$(cat /run/spillway-swap/standby.pid)" "$server"
  eventually "there is a new server" has_another_server_than "$server"
}

pages_outlive_every_process() {
  switch_to ublk
  systemctl restart spillway
  start_service kept
  tell kept grow 96
  kill_server_and_standby
  all_are_intact
  kill_server_and_standby "$(pgrep --parent "$(systemctl show --value --property MainPID spillway)")"
  start_service afterwards
  tell afterwards grow 96
  all_are_intact
  end_all
}

a_refused_setting_leaves_the_agent_running() {
  switch_to ublk
  local agent
  agent=$(systemctl show --value --property MainPID spillway)
  sed --in-place '1i engine = "userfaultfd"' $config
  if dpkg --install upgrade.deb; then fail "the upgrade overlooked the setting"; fi
  [ "$(systemctl show --value --property MainPID spillway)" = "$agent" ] || fail "the agent was stopped"
  sed --in-place 1d $config
  dpkg --configure spillway
  [ ! -e "/proc/$agent" ] || fail "the mended upgrade did not restart the agent"
  run_the_guides_job
}

removal_turns_swap_off() {
  switch_to ublk
  start_service removed
  tell removed grow 96
  swap_survives_the_service
  dpkg --remove spillway >/dev/null
  swap_is_off
  all_are_intact
  end_all
  apt-get install --yes --quiet=2 ./spillway.deb >/dev/null
  systemctl start spillway
  spillway doctor || fail "the doctor found fault"
  run_the_guides_job
}

(($# > 0)) || set -- runtimes_work stopping_turns_swap_off pages_outlive_every_process \
  a_refused_setting_leaves_the_agent_running removal_turns_swap_off stopping_drains_first \
  purging_turns_swap_off
for check in install_and_configure "$@"; do
  echo "=== $check (at $SECONDS s)"
  "$check"
done
echo "All passed in $SECONDS s."
