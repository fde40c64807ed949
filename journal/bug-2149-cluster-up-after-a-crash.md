# Bug 2149: `cluster up` after a crash destroyed the pages that were kept

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** All agents of a trial were killed. `cluster up` exited with 0, and a running device then waited for good.

**Cause.** It saw no agent, so it drew new addresses and a new secret, and ended the process that keeps the slabs in memory.

**Fix.** While that process runs, the cluster was never taken down. `cluster up` then keeps it, the secret and the addresses, which it records in the file `addresses`. Its options apply as at any restart.

**Cost.** A cluster that an ordinary user started has no such process, and one of an earlier release has no such file. Those still begin anew. For a fresh cluster after a crash, run `cluster down` first.

**Test.** `tests/operations/test_resumed_cluster.py`.
