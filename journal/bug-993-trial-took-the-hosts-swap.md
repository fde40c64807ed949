# Bug 993: a trial cluster took the machine's own swap from its other programs

Status: fixed. Found by: an independent check of the fix of [bug 991](bug-991-modelled-swap-paged-bystanders.md), which caused it.

**How it showed.** After `cluster up` and one `run`, a bystander that relied on the machine's swap was killed at its limit.

**Cause.** A modelled host now had the fence, but not the refusal that goes with it.

**Fix.** It only lends too, until `engine` is named. `make demo` names it on such a machine.

**Cost.** That one setting.

**Test.** `a_hosts_own_swap_is_not_taken_unasked`, in `swap/test_default_engine.py`.
