# Bug 134: `top` showed nothing degraded for a borrower that its own agent had forgotten

Status: fixed. Found by: an independent tester, attacking the fixes of bugs 113 and 114.

**How it showed.** A borrower was paused. Its agent restarted with a new boot id and an empty runtime folder, or with no records at all, as after
an upgrade from an agent that kept none. A donor then lost its disk. `top --cluster` showed every host answering and `0 B degraded`.

**Cause.** `top` believed that a host which answers has listed all its borrowers. Bugs 66, 114, 135 and 136 were other ways to miss one.

**Fix.** The burden of proof is turned round. All that a donor holds counts as degraded, but for the volumes that an agent lists. They are
matched by an id that is made from the volume's credential, and that a donor keeps with each slab. Names of hosts no longer matter to the sum.

**Cost.** The id takes 8 bytes of the Hello's field of names, within version 5; older donors ignore it. Pagers and donors of earlier releases
give no id, so their slabs count as degraded for as long as they run, and a roll beside them must use `drain`. A volume that begins or ends
between two hosts' answers counts for that one reading.

**Tests.** In `tests/operations/test_open_guesses.py`, `test_top_counts_a_paused_borrower_that_its_agent_presumes_dead` and
`test_top_counts_a_paused_borrower_whose_records_are_gone`. Both fail on 233727e.
