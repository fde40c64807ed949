# Bug 134: `top` shows nothing degraded for a borrower that its own agent has forgotten

Status: open. Found by: an independent tester, attacking the fixes of bugs 113 and 114.

**How it shows.** A borrower is paused. Its agent restarts with a new boot id and an empty runtime folder, or with neither copy of its records. A donor
then loses its disk. `top --cluster` shows every host answering and `0 B degraded`, so a rolling restart goes on to the last copy.
An agent that still has its records shows the pages as degraded.

**Cause.** An agent stops listing a borrower that it presumes dead. `top` counts donors' tenants only if their host does not answer.

**To avoid it.** Resume paused borrowers before maintenance, and drain each donor. If a drain leaves slabs behind, keep that disk.

**Not tried.** `top` could count each tenant that no agent lists.

**Test.** `test_top_counts_a_paused_borrower_that_its_agent_presumes_dead` in `tests/operations/test_open_guesses.py`, expected to fail.
