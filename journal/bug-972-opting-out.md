# Bug 972: `attach_under` pages a container that says `spillway.enable=false`

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. A runc container with the hook and that annotation, which is not a pod's, lies beneath `attach_under`. Its pages go to swap, and
its limit becomes eight times as large.

**Cause.** `has_chosen_for_itself` is asked only about containerd's bundles, and for `false` the hook returns without telling anybody (`oci::read_state`). By
the code, the pager has it too.

**Fix.** The hook marks the cgroup with an attribute, and discovery skips marked cgroups. Since discovery may have come first, the hook then has the agent let go, and waits for that.
The agent checks the mark again just before it admits a container or starts its pager. A cgroup that has other processes is not marked, and the next container in a marked one clears the mark.

**Cost.** Such a container's start takes one request to the agent, or 2 s if that is paused. It fails if the agent has found the container and dies before letting go.

**Tests.** `tests/swap/test_opting_out.py` and `tests/pager/test_opting_out.py`.
