# Bug 858: a deep queue of large trims stopped a volume until its leases ran out

Status: fixed. Found by: an independent check of the storage core.

**How it showed.** Behind 4,095 trims of 2 GiB, another client's read waited for 24 to 30 s.

**Cause.** A trim ends within the call that submits it, and so set the connection's timer again at once. The loop ran that hundreds of times ahead of everything else.

**Fix.** After a GiB of trims, a connection takes no more requests until the loop's next turn. At first that dropped a write behind them if its client left meanwhile, as an independent check found.

**Cost.** None measured. A trim still looks up each of its pages.

**Test.** `test_a_deep_queue_of_large_trims_holds_up_no_other_client`. It fails on ac820ce.
