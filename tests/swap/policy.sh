# shellcheck shell=dash
# The policy on the kernels that users have. It follows guest.sh and real_host.sh.

# grow_slowly MIB: in steps that an emulated agent can follow, and then checks every page.
grow_slowly() {
  for _ in $(seq 1 $(($1 / 4))); do
    echo "grow 4"
    usleep 200000
  done
  echo check
}

joins() { sed -n 's/^thp_collapse_alloc //p' /proc/vmstat; }

# page_a_job MGLRU HUGE_PAGES: sets `huge` to the MiB that left as huge pages.
page_a_job() {
  echo "$1" >/sys/kernel/mm/lru_gen/enabled
  echo "$2" >/sys/kernel/mm/transparent_hugepage/enabled
  : >/var/tmp/host/agent.log
  grow_slowly 144 | spillway run --memory 96M -- puppet >/dev/null || fail "the job failed"
  await "grep 'the policy paged out' /var/tmp/host/agent.log"
  huge=$(sed -n 's/.*the policy paged out \([0-9]*\) MiB of huge.*/\1/p' /var/tmp/host/agent.log)
}

# policy_chooses MGLRU HUGE_PAGES
policy_chooses() {
  page_a_job "$1" "$2"
  spillway doctor | grep "so pages leave joined" || fail "doctor does not say that pages are joined"
  [ "$huge" -ge 8 ] || fail "with MGLRU $1 and huge pages $2, only $huge MiB left as huge pages"
}

policy_obeys_never() {
  echo never >/sys/kernel/mm/transparent_hugepage/enabled
  local before
  before=$(joins)
  page_a_job n never
  spillway doctor | grep "no pages are joined.*huge pages are off" || fail "doctor does not say why no pages are joined"
  [ "$(joins)" = "$before" ] || fail "$(($(joins) - before)) regions were joined, though huge pages are off"
}
