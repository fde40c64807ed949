# Bug 1266: a starting agent clears its own swap

Status: fixed. Found by: an independent check of clients' records against the promises. 0.1.0 has the same code.

**How it shows.** On a `modelled` host with swap on ublk, the server, its standby and the agent are killed, and the agent is started again. It often logs "clearing the swap that host0 has left",
and turns swap off under running jobs. If their donors are only paused then, the pages are given up and the jobs get `SIGBUS` (W4, W10, F1). If the agent stays alive, nothing is lost.

**Cause.** `recover_locked` takes a modelled host's swap for unwanted if nobody answers at the agent's socket. But the agent starts `spillway swap on` from `SwapHost`'s constructor, before it has
opened that socket. If the command gets there first, it calls `turn_off_locked(Stranded::kLose)`.

**Fix.** `swap on` says which agent asks, and a swap of that agent is wanted whether or not it answers yet. The agent asks for `swap recover` of its own swap only once it listens.

**Cost.** A modelled cluster that is wiped and made anew in the same folder takes up the old swap, so a job that survived waits for donors that are gone. `spillway swap off --force` ends that.

**Test.** `swap/test_agent_after_a_whole_crash`. It is a race, so the test makes up to six tries.
