# Bug 972: `attach_under` pages a container that says `spillway.enable=false`

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use. A runc container with the hook and that annotation, which is not a pod's, lies beneath `attach_under`. Its pages go to swap, and
its limit becomes eight times as large.

**Cause.** `has_chosen_for_itself` is asked only about containerd's bundles, and for `false` the hook returns without telling anybody (`oci::read_state`). By
the code, the pager has it too.

**Fix,** not tried. Have the hook mark the cgroup as opted out, and have the agent let go if discovery came first. Discovery skips marked cgroups.

**Tests.** `tests/swap/test_opting_out.py` is expected to fail.
