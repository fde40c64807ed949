# Bug 2155: `forget` deleted a paused volume, after its agent came back with another name or address

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** An agent in a PID namespace of its own restarted with another `listen` while a device was paused. It listed no borrower, `forget --dead-only` freed the slabs, and every read then failed.

**Cause.** A record of this boot with another name was taken for another host's if its process was out of sight, though its lock was held in this agent's own folder.

**Fix.** Such a record counts if that lock is held, or if the lock is this agent's and the volume's marker exists. This only ever lists a volume, and proves no death.

The same guess was made where the agent's records were gone: `--dead-only` took "not listed" for dead. It now spares any volume whose byte of `life.lock` on the disk is held.

**Cost.** None.

**Test.** `test_it_spares_a_volume_that_an_agent_in_a_container_finds_under_a_new_name` and `test_it_spares_a_paused_volume_whose_records_are_gone` in `tests/operations/test_forget.py`.
