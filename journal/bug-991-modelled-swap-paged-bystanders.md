# Bug 991: a trial cluster paged programs that had not opted in

Status: partly fixed. Found by: an independent check of [the new default](default-engine.md), which caused it.

**How it showed.** After `cluster up` and one `run`, with no settings, a bystander at its limit had 40 MiB on the modelled donors. It got `SIGBUS` once those were killed.

**Cause.** A `modelled` host changed no other cgroup. That was documented for those who chose the swap engine, but now nobody has to choose it.

**Fix.** On cgroup v2, a modelled host that names no engine closes swap to all others, as a real one does.

**What is left.** Cgroup v1. The fence there writes the whole machine's `vm.swappiness` and every cgroup, which a trial or a test in a container must not do.
Turning swap off after the last job would shorten the exposure. That was not tried, since it races the next job's admission.

**Cost.** [Bug 993](bug-993-trial-took-the-hosts-swap.md).

**Test.** `swap/test_default_engine.py::test_a_trial_cluster_pages_no_bystander`. Its case for v1 is expected to fail.
