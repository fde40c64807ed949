#!/bin/bash
# Usage: guest.sh [CHECK...]
# Runs in the guest, as root. The packaged agent is one host; `cluster up` plays the others.
set -eu -o pipefail
cd /root

config=/etc/spillway/agent.toml
others=/var/tmp/others
confined=(--rm --interactive --network none --user 1000:1000 --security-opt no-new-privileges
  --cap-drop all --memory 64m)
opted_in=(--memory-swap 192m --cgroup-parent spillway.slice)
declare -A to from

fail() {
  echo "FAILED: $*"
  tail --lines 20 /tmp/*.log
  journalctl --unit 'spillway*' --unit 'slurm*' --lines 60 --no-pager --output cat
  exit 1
} >&2

# Or `set -e` would end a check without a word.
set -E
trap '((BASH_SUBSHELL > 0)) || fail "$BASH_COMMAND, in ${FUNCNAME[*]:-}"' ERR

# eventually WHAT COMMAND...
eventually() {
  local deadline=$((SECONDS + 60))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail "waited in vain until $1"
    sleep 0.2
  done
}

check() {
  echo "=== $1 (at $SECONDS s)"
  "$1"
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
  tell "$1" grow 80
  (($(ask "$1" out) >= 14 << 20)) || fail "too few of $1's pages are out"
}

all_are_intact() {
  for name in "${!to[@]}"; do tell "$name" check; done
}

# As from a login session.
run_the_guides_job() {
  local job='seq 6000000 | sort -rS1G --parallel 1 | tail -n 1'
  [ "$(systemd-run --quiet --scope --slice user.slice spillway run --memory 256M -- sh -c "$job")" = 1 ] ||
    fail "the guide's first job"
}

# Each limit and allowance in a slice.
limits_in() { grep --recursive --include memory.max --include memory.swap.max . "/sys/fs/cgroup/$1"; }
allowance_of() { cat "/sys/fs/cgroup/$1/memory.swap.max"; }

configure() {
  install --mode 600 $others/secret /etc/spillway/secret
  local peers
  peers=$(sed -n 's/^listen = \(.*\)/{ address = \1 },/p' $others/host*/agent.toml | tr -d '\n')
  sed --in-place $config -e 's/^#rack = .*/rack = "ours"/' -e 's/^#lend = .*/lend = "256M"/' \
    -e 's/^#listen = .*/listen = "127.0.0.1:7460"/' -e "s/^#peers = .*/peers = [$peers]/"
}

set_attach_under() { sed --in-place $config -e 's|^#attach_under =.*|attach_under = "/sys/fs/cgroup/spillway.slice"|'; }

install_and_configure() {
  apt-get install --yes --quiet=2 ./spillway.deb >/dev/null
  if systemctl is-active spillway; then fail "the service started without a secret"; fi
  if spillway doctor; then fail "the doctor passed a host that is not configured"; fi
  [ "$(allowance_of system.slice)" = max ] || fail "installing has closed system.slice"

  spillway cluster up --dir $others --hosts 3 --racks 3 --lend 640M --delay-us 0 >/dev/null
  configure
  systemctl start spillway
  has_areas ublk 4 || fail "a runtime may start containers now, and there is no swap"
  spillway doctor || fail "the doctor found fault"
  systemctl reload spillway

  install image/bin/puppet /usr/local/bin
  tar --create --directory image . | podman import --quiet - puppets >/dev/null
  echo '{"iptables": false, "bridge": "none"}' >/etc/docker/daemon.json
  systemctl reset-failed
  systemctl restart docker
  tar --create --directory image . | docker import - puppets >/dev/null
}

podman_pages_by_its_own_limits() {
  start podman podman --runtime crun run "${confined[@]}" "${opted_in[@]}" --name paged puppets /bin/puppet
  spill podman
  is_paged "libpod-$(podman ps --format '{{.ID}}' --filter name=paged)" || fail "the status lacks it: $(spillway status)"
  [ "$(podman exec paged /bin/busybox id -u)" = 1000 ] || fail "podman exec"
}

podman_keeps_a_resident_size() {
  start resident podman --runtime crun run "${confined[@]}" "${opted_in[@]}" --memory 128m \
    --cgroup-conf memory.high=64M puppets /bin/puppet
  spill resident
  tell resident check
}

docker_pages_by_its_own_limits() {
  start docker docker run "${confined[@]}" "${opted_in[@]}" --name paged puppets /bin/puppet
  spill docker
  is_paged "docker-$(docker ps --quiet)" || fail "the status lacks it: $(spillway status)"
  [ "$(docker exec paged /bin/busybox id -u)" = 1000 ] || fail "docker exec"
  [ "$(docker exec paged /bin/busybox cat /sys/fs/cgroup/memory.max)" = $((64 << 20)) ] || fail "its limit has changed"
  docker pause paged
  docker unpause paged
  docker update --memory 72m --memory-swap 216m paged
  tell docker grow 8
  spillway status
}

docker_reports_a_leak_as_an_oom_kill() {
  echo grow 400 | docker run --interactive --network none --name leak --memory 64m --memory-swap 80m \
    --cgroup-parent spillway.slice puppets /bin/puppet || true
  [ "$(docker inspect --format '{{.State.OOMKilled}} {{.State.ExitCode}}' leak)" = "true 137" ] || fail "$(docker inspect leak)"
  docker rm leak
}

# start_service NAME [OPTION...]
start_service() {
  start "$1" systemd-run --quiet --pipe --unit "$1" --slice spillway.slice --property MemoryMax=64M \
    "${2---property=MemorySwapMax=128M}" "${@:3}" /usr/local/bin/puppet
  eventually "$1 is opted in" is_paged "$1.service"
}

a_service_pages_by_its_own_limits() {
  start_service paged --property=MemorySwapMax=128M --property DynamicUser=yes
  spill paged
  tell paged check
  systemctl stop paged
  unset 'to[paged]'
  eventually "it has been let go of" is_not_paged paged.service
}

a_new_job_is_paged() {
  start_service new
  spill new
  tell new check
  end_all
}

attach_under_gives_an_allowance() {
  set_attach_under
  systemctl restart spillway
  start_service unsized --property=DynamicUser=yes
  [ "$(allowance_of spillway.slice/unsized.service)" = $((128 << 20)) ] || fail "$(limits_in spillway.slice)"
  spill unsized
  tell unsized check
  end_all
  sed --in-place 's/^attach_under/#&/' $config
}

# Slurm keeps its jobs in system.slice. The settings are those of docs/containers.md.
slurm_pages_by_its_own_setting() {
  mkdir /etc/systemd/system/service.d
  printf '[Service]\nMemorySwapMax=0\n' >/etc/systemd/system/service.d/10-no-swap.conf
  systemctl daemon-reload
  systemctl set-property system.slice MemorySwapMax=1P
  printf '%s\n' ConstrainRAMSpace=yes ConstrainSwapSpace=yes AllowedSwapSpace=200 >/etc/slurm/cgroup.conf

  ip address add 10.0.0.1/32 dev lo
  printf '%s\n' ClusterName=test "SlurmctldHost=$(hostname --short)(10.0.0.1)" SlurmUser=slurm \
    StateSaveLocation=/var/lib/slurm/slurmctld SlurmdSpoolDir=/var/lib/slurm/slurmd MpiDefault=none \
    ProctrackType=proctrack/cgroup TaskPlugin=task/cgroup SelectType=select/cons_tres \
    SelectTypeParameters=CR_Core_Memory MessageTimeout=60 \
    "NodeName=$(hostname --short) NodeAddr=10.0.0.1 RealMemory=1000" \
    "PartitionName=all Nodes=ALL Default=YES" >/etc/slurm/slurm.conf
  echo "10.0.0.1 $(hostname)" >>/etc/hosts
  systemctl restart munge slurmctld slurmd
  eventually "Slurm's node is idle" sh -c 'sinfo --noheader | grep --quiet idle'
  systemctl restart spillway
  start slurm srun --mem 64M --unbuffered /usr/local/bin/puppet
  spill slurm
  tell slurm check
  is_paged job_1 || fail "the status lacks it: $(spillway status)"
  is_killed_at_its_limit systemd-run --quiet --pipe --property MemoryMax=64M /usr/local/bin/puppet
  end_all

  systemctl stop slurmd slurmctld
  rm --recursive /etc/systemd/system/service.d /etc/systemd/system.control/system.slice.d
  systemctl daemon-reload
}

visitor=/var/tmp/visitor
device="nbd+unix:///?socket=$visitor/nbd.sock"

# A visitor's pages have two donors: the service, and the first of the others.
# The visitor has a device, since the machine's swap is the service's.
start_visitor() {
  mkdir --parents $visitor
  cat >$visitor/agent.toml <<-EOF
	host = "visitor"
	rack = "theirs"
	listen = "127.0.0.1:7470"
	socket = "agent.sock"
	modelled = true
	secret_file = "/etc/spillway/secret"
	peers = [{ address = "127.0.0.1:7460" }, { $(sed -n 's/^listen/address/p' $others/host0/agent.toml) }]
	EOF
  systemd-run --quiet --unit visitor --service-type notify spillway agent --config $visitor/agent.toml
  systemd-run --quiet --unit device \
    spillway device --agent $visitor/agent.sock --size 64M --nbd $visitor/nbd.sock
  eventually "the device is served" test -S $visitor/nbd.sock
  head --bytes 64M /dev/urandom >$visitor/data
  nbdcopy $visitor/data "$device"
  status_says '.lent_bytes > 0' || fail "nothing was lent"
}

stop_visitor() {
  systemctl stop device
  systemctl stop visitor
}

stopping_drains_first() {
  start_visitor
  systemctl stop spillway
  kill -KILL "$(cat $others/host0/agent.pid)"
  timeout 300 nbdcopy "$device" - | cmp - $visitor/data || fail "the visitor's pages are not intact"
  stop_visitor
  systemctl start spillway
}

# A donor whose borrower has nowhere else to go is let stop once nothing moves.
a_hopeless_drain_does_not_hold_up_a_stop() {
  start_visitor
  systemctl kill --signal STOP device
  local began=$SECONDS
  systemctl stop spillway
  ((SECONDS - began < 120)) || fail "the stop took $((SECONDS - began)) s"
  systemctl kill --signal CONT device
  systemctl start spillway
  timeout 300 nbdcopy "$device" - | cmp - $visitor/data || fail "the visitor's pages are not intact"
  stop_visitor
}

# Removal changes no limit, so it is refused until the owners have made room.
# removal_waits_for_room COMMAND...
removal_waits_for_room() {
  start_service removed
  spill removed
  local before
  before=$(limits_in spillway.slice)
  "$@" || true
  has_areas ublk 4 || fail "swap went off under a job that does not fit"
  eventually "the agent runs again" is_paged removed.service
  [ "$(limits_in spillway.slice)" = "$before" ] || fail "limits have changed: $(limits_in spillway.slice)"
  systemctl set-property --runtime removed MemoryMax=200M
  "$@"
  swap_is_off
  [ "$(cat /sys/fs/cgroup/spillway.slice/removed.service/memory.{max,high} | xargs)" = "$((200 << 20)) max" ] ||
    fail "its limits are not its owner's"
  all_are_intact
  end_all
}

stopping_the_swap_waits_for_room() {
  removal_waits_for_room systemctl stop spillway-swap
  systemctl start spillway
}

purging_turns_swap_off() { removal_waits_for_room dpkg --purge spillway; }

limit_is() { [ "$(cat "$1/memory.max")" = $(($2 << 20)) ]; }

# The release has raised their limits, and pages the first inside machine.slice.
the_release_is_upgraded_under_paged_containers() {
  dpkg --purge spillway >/dev/null
  rm /etc/spillway/secret
  dpkg --install released.deb >/dev/null
  configure
  set_attach_under
  systemctl start spillway
  start podman podman --runtime crun run "${confined[@]}" --annotation spillway.enable=true puppets /bin/puppet
  start docker docker run "${confined[@]}" --cgroup-parent spillway.slice puppets /bin/puppet
  start_service old --property=DynamicUser=yes
  eventually "all three are paged" status_says '.containers | length == 3'
  for name in podman docker old; do spill $name; done
  dpkg --force-confold --install upgrade.deb >/dev/null
  eventually "the server has been upgraded" runs_installed_program
  for cgroup in /sys/fs/cgroup/{machine.slice/libpod-*.scope/container,spillway.slice/{docker-*.scope,old.service}}; do
    eventually "$cgroup has its own limit" limit_is "$cgroup" 64
  done
  systemctl daemon-reload
  all_are_intact
  [ "$(allowance_of system.slice)" = 0 ] || fail "system.slice is open"
  end_all
  eventually "the containers have gone" runtimes_are_idle
  systemctl restart spillway-swap
  [ "$(allowance_of machine.slice)" = 0 ] || fail "machine.slice is still open"
  eventually "the agent has followed" systemctl is-active --quiet spillway # systemctl waits only for the unit that it names.
  spillway doctor || fail "the doctor found fault"
}

# Their names lose the /dev when the agent that turned them on has gone.
has_areas() { [ "$(grep --count "/$1" /proc/swaps)" = "$2" ]; }
swap_server() { cat /run/spillway-swap/serving; }
runs_installed_program() { [ "/proc/$(swap_server)/exe" -ef /usr/bin/spillway ]; }

is_killed_at_its_limit() {
  [[ $(echo grow 80 | "$@") != ok ]] || fail "this was paged, though not opted in: $*"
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

nothing_is_paged() { ! spillway status >/dev/null 2>&1 || status_says '.containers == []'; }

end_all() {
  for name in "${!to[@]}"; do
    echo crash >&"${to[$name]}"
    unset "to[$name]"
  done
  eventually "all have ended" nothing_is_paged
  systemctl reset-failed
}

others_are_never_paged() {
  is_killed_at_its_limit systemd-run --quiet --pipe --property MemoryMax=64M /usr/local/bin/puppet
  is_killed_at_its_limit systemd-run --quiet --scope --slice user.slice --property MemoryMax=64M /usr/local/bin/puppet
  is_killed_at_its_limit docker run "${confined[@]}" puppets /bin/puppet
  is_killed_at_its_limit podman run "${confined[@]}" puppets /bin/puppet
  is_killed_at_its_limit docker run "${confined[@]}" "${opted_in[@]}" --memory-swap 64m puppets /bin/puppet
}

runtimes_are_idle() { [ -z "$(podman ps --all --quiet)$(docker ps --all --quiet)" ]; }

stopping_leaves_every_container_as_it_is() {
  local before
  before=$(limits_in spillway.slice)
  for command in "stop spillway" daemon-reload "start spillway" daemon-reload; do
    # shellcheck disable=SC2086
    systemctl $command
    [ "$(limits_in spillway.slice)" = "$before" ] || fail "after $command: $(limits_in spillway.slice)"
    if [ "$command" = "stop spillway" ]; then
      all_are_intact
      is_killed_at_its_limit systemd-run --quiet --pipe --property MemoryMax=64M /usr/local/bin/puppet
    fi
  done
}

runtimes_work() {
  for step in podman_pages_by_its_own_limits docker_pages_by_its_own_limits docker_reports_a_leak_as_an_oom_kill \
    a_service_pages_by_its_own_limits swap_survives_the_service stopping_leaves_every_container_as_it_is \
    podman_keeps_a_resident_size; do
    check $step
  done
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
  systemctl restart spillway
  start_service kept
  tell kept grow 80
  kill_server_and_standby
  all_are_intact
  kill_server_and_standby "$(pgrep --parent "$(systemctl show --value --property MainPID spillway)")"
  start_service afterwards
  tell afterwards grow 80
  all_are_intact
  end_all
}

a_refused_setting_leaves_the_agent_running() {
  local agent
  agent=$(systemctl show --value --property MainPID spillway)
  sed --in-place '1i engine = "userfaultfd"' $config
  if dpkg --install upgrade.deb; then fail "the upgrade overlooked the setting"; fi
  [ "$(systemctl show --value --property MainPID spillway)" = "$agent" ] || fail "the agent was stopped"
  sed --in-place 1d $config
  dpkg --configure spillway
  [ ! -e "/proc/$agent" ] || fail "the mended upgrade did not restart the agent"
  a_new_job_is_paged
}

removal_turns_swap_off() {
  removal_waits_for_room dpkg --remove spillway
  apt-get install --yes --quiet=2 ./spillway.deb >/dev/null
  systemctl start spillway
  spillway doctor || fail "the doctor found fault"
  a_new_job_is_paged
}

(($# > 0)) || set -- run_the_guides_job runtimes_work others_are_never_paged attach_under_gives_an_allowance \
  slurm_pages_by_its_own_setting pages_outlive_every_process a_refused_setting_leaves_the_agent_running \
  stopping_the_swap_waits_for_room removal_turns_swap_off a_hopeless_drain_does_not_hold_up_a_stop \
  stopping_drains_first purging_turns_swap_off the_release_is_upgraded_under_paged_containers
for each in install_and_configure "$@"; do check "$each"; done
echo "All passed in $SECONDS s."
