# Bug 991: a trial cluster paged programs that had not opted in

Status: fixed for a trial that is started from a login session under systemd. Found by: an independent check of [the new default](default-engine.md), which caused it.

**How it showed.** After `cluster up` and one `run`, with no settings, a bystander at its limit had 40 MiB on the modelled donors. It got `SIGBUS` once those were killed.

**Cause.** A `modelled` host changed no other cgroup. That was documented for those who chose the swap engine, but now nobody has to choose it.

**Fix.** A modelled host that names no engine closes swap to all others, as a real one does: on cgroup v2, and on v1 if systemd has booted the machine.

**What is left.** Cgroup v1 without systemd. The fence there writes `vm.swappiness` and every cgroup in sight. A sandbox may show other tenants' cgroups, and a trial or a test must not change those.
The kernel has no other switch on v1, and nothing but systemd's mark tells such a sandbox from a small machine. Refusing those jobs would stop `make demo` in every such sandbox.
Turning swap off after the last job would only shorten the exposure, and races the next job's admission.

**On cgroup v2** that fix went with the adviser's fence, and has been made again. Under systemd a trial closes the host's four units as the package does, by drop-ins under `/run`, for as long as its swap is on.
That costs a `daemon-reload` at each end. A job cannot swap beneath a closed slice, so `run` leaves a login session, and is refused in a service, as is `attach` inside those units.
A trial that is itself started from a service, or under a memory limit, [leaves that slice open](bug-2232-job-left-its-callers-unit.md). Without systemd nothing is closed, on either version.

**Wherever bystanders are still paged,** `cluster down` no longer gives their pages up: see [bug 2004](bug-2004-forced-swap-off.md).

**Cost.** [Bug 993](bug-993-trial-took-the-hosts-swap.md): on a machine with swap of its own, a trial must name its engine.

**Tests.** Those of trials in `tests/package/test_service.py`, and `test_only_force_takes_a_bystanders_pages`. `swap/test_default_engine.py::test_a_trial_cluster_pages_no_bystander` has no systemd, and is expected to fail.
