# Bug 1050: `swap off` undid a setting that the operator had changed since

Status: fixed. Found by: reading the code.

**How it showed.** Spillway raised `vm.swappiness` from 0, the operator then set 30, and `swap off` put 0 back. By the code, `vm.page-cluster` and the size of huge pages fared alike.

**Cause.** The ledger held only what a setting had been, and not what was put in its place.

**Fix.** It holds both, and a value is undone only if it is still ours. The second is on a line of its own, which 0.1.0 passes over.
The settings of zswap are restored as before, since the compressed tier changes them all the time.

**Test.** `test_a_swappiness_that_was_set_meanwhile_stays`.
