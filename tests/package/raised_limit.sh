# shellcheck shell=bash
# Follows under_systemd.sh.

# next_run_has_its_limit_after VERB VERB
next_run_has_its_limit_after() {
  local limit
  cat >/etc/systemd/system/job.service <<END
[Service]
Slice=spillway.slice
MemoryMax=32M
ExecStart=sh -c '(sleep 3; echo grow 48; sleep 1000) | puppet'
StandardOutput=truncate:/run/answer
END
  start_host swap
  echo 'attach_under = "/sys/fs/cgroup/spillway.slice"' >>/etc/spillway/agent.toml
  systemctl restart spillway
  systemctl start job
  eventually grep --quiet ok /run/answer
  systemctl "$1" spillway
  systemctl stop job
  systemctl "$2" spillway
  systemctl daemon-reload
  systemctl start job
  eventually status_says '.containers != []'
  limit=$(spillway status --json | jq '.containers[0].limit_bytes')
  ((limit == 32 << 20)) || bug_shows "a new job with MemoryMax=32M has a limit of $((limit >> 20)) MiB"
}
