# shellcheck shell=dash
# Makes the guest a host that is not modelled. It follows guest.sh.
export SPILLWAY_AGENT=/var/tmp/host/agent.sock

start_agent() {
  (exec 3>&- && in_closed_cgroup agent unlimited spillway agent --config /var/tmp/host/agent.toml) 2>>/var/tmp/host/agent.log &
  await "spillway status >/dev/null && [ -e /run/spillway-swap/on ] && [ -s /run/spillway-swap/standby.pid ]"
  echo -900 >/proc/"$(cat /var/tmp/host/agent.pid)"/oom_score_adj # As its unit does.
}

# start_host SECRET SETTINGS
start_host() {
  mkdir /var/tmp/host
  (umask 77 && echo "$1" >/var/tmp/host/secret)
  cat >/var/tmp/host/agent.toml <<END
engine = "swap"
socket = "agent.sock"
pid_file = "agent.pid"
secret_file = "secret"
disk_directory = "disk"
slab = "4M"
swap_size = "${swap_size:-1G}"
$2
END
  start_agent
}

join_network() {
  ip address add 10.0.2.15/24 dev eth0
  ip link set eth0 up
}

# join_cable NUMBER
join_cable() {
  ip link set eth1 address "52:54:00:00:03:0$1"
  ip address add "10.0.3.$1/24" dev eth1
  ip link set eth1 up
}

# start_lone_host [SETTINGS]
start_lone_host() {
  start_host 0123456789abcdef0123456789abcdef "rack = \"only\"
listen = \"127.0.0.1:7460\"
host = \"guest\"
${1:-}"
}

stop_host() {
  spillway swap off || fail "the swap stays on"
  kill "$(cat /var/tmp/host/agent.pid)"
  await "! pidof spillway >/dev/null"
  rm -r /var/tmp/host
}
