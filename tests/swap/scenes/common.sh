# shellcheck shell=dash disable=SC2034,SC2154
# What this folder's scenes have in common. It follows guest.sh and real_host.sh.
MIB=1048576
PAGED='"spillway.enable": "true"'
LOANS='lend_locally = "128M"
loan_return_rate = "200M"'

# Any other failure has the status 1.
bug_shows() {
  echo "the bug shows: $*"
  tail -n 4 /var/tmp/host/agent.log
  echo "script ended with status 3"
  reboot -n -f
}

is_control() { [ -n "${CONTROL:-}" ]; }

# within SECONDS CONDITION
within() {
  local end=$(($(cut -d . -f 1 /proc/uptime) + $1))
  until eval "$2" 2>/dev/null; do
    [ "$(cut -d . -f 1 /proc/uptime)" -lt $end ] || return 1
    usleep 200000
  done
}

# start_job NAME COMMAND...: its folder is /tmp/NAME, which gets its output and status.
start_job() {
  local folder="/tmp/$1"
  shift
  rm -rf "$folder"
  mkdir "$folder"
  (
    set +e
    cd "$folder" && "$@" </dev/null >output 2>&1
    echo $? >status
  ) &
}

has_filled_or_ended() { [ -e "/tmp/$1/filled" ] || [ -s "/tmp/$1/status" ]; }

# end_job NAME: sets $status.
end_job() {
  touch "/tmp/$1/stop"
  await "[ -s /tmp/$1/status ]"
  cat "/tmp/$1/output"
  status=$(cat "/tmp/$1/status")
}

# start_container NAME MEMORY_JSON ANNOTATIONS_JSON COMMAND: a job under runc and the hook, in the cgroup jobs/NAME.
start_container() {
  local bundle="/var/tmp/bundles/$1" mounts=""
  mkdir -p "$bundle/rootfs"
  for folder in /bin /lib /lib64 /usr /tmp; do
    [ ! -d $folder ] || mounts="$mounts{\"destination\": \"$folder\", \"source\": \"$folder\", \"options\": [\"rbind\"]},"
  done
  echo "$4" >"$bundle/rootfs/command"
  cat >"$bundle/config.json" <<END
{"ociVersion": "1.0.2", "root": {"path": "rootfs"}, "annotations": {$3},
 "process": {"args": ["sh", "/command"], "env": ["PATH=/bin"], "cwd": "/tmp/$1", "capabilities": {}},
 "hooks": {"createRuntime": [{"path": "/bin/spillway", "args": ["spillway", "hook", "--agent", "$SPILLWAY_AGENT"]}]},
 "mounts": [$mounts {"destination": "/proc", "type": "proc", "source": "proc"},
            {"destination": "/dev", "type": "tmpfs", "source": "tmpfs"},
            {"destination": "/dev/shm", "type": "tmpfs", "source": "tmpfs"}],
 "linux": {"cgroupsPath": "/jobs/$1", "resources": {"memory": {$2}},
           "namespaces": [{"type": "pid"}, {"type": "ipc"}, {"type": "mount"}, {"type": "cgroup"}]}}
END
  start_job "$1" runc run --bundle "$bundle" "$1"
}
