# shellcheck shell=bash
# Follows under_systemd.sh.

# next_run_has_its_limit_after VERB VERB MIB: its file is given that limit between the runs.
next_run_has_its_limit_after() {
  local limit
  cat >/etc/systemd/system/job.service <<END
[Service]
Slice=spillway.slice
MemoryMax=32M
ExecStart=sh -c '(sleep 3; echo grow 48; sleep 1000) | puppet'
StandardOutput=truncate:/run/answer
END
  start_host
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl restart spillway
  systemctl start job
  eventually grep --quiet ok /run/answer
  systemctl "$1" spillway
  systemctl stop job
  sed --in-place "s/MemoryMax=.*/MemoryMax=$3M/" /etc/systemd/system/job.service
  systemctl daemon-reload
  systemctl "$2" spillway
  eventually test ! -e /run/spillway-raised-units
  systemctl start job
  eventually status_says '.containers != []'
  limit=$(spillway status --json | jq '.containers[0].limit_bytes')
  ((limit == $3 << 20)) || bug_shows "a new job with MemoryMax=$3M has a limit of $((limit >> 20)) MiB"
}
