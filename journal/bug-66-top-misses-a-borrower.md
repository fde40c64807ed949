# Bug 66: a rolling restart lost the pages of a host that was on no list, while `top` showed all whole

Status: fixed. Found by: an independent tester.

**How it showed.** A host that only borrows, or that had left Serf, was not among the peers. `top --cluster` showed every host answering
and nothing degraded, so the next agent was restarted before the repair, and most of that host's pages were lost.

**Cause.** `top` asked only the peers, and nothing told it that there were other borrowers.

**Fix.** A borrower names its host in the handshake, and each donor's status lists the hosts that it lends to. `top` asks any that it has
not met, at the address that it calls from. One that does not answer counts as a host that does not, and all that it has borrowed as degraded.

**Cost.** The host's name shares the field of the volume's, within version 5 of the protocol, so donors may show a long name cut shorter. The status on the metrics port names the borrowing hosts.

**Test.** `test_it_never_calls_a_cluster_whole_without_having_asked_each_borrower` in `tests/operations/test_top.py`; it fails on b583d3d. In a local
cluster every borrower calls from 127.0.0.1, so no test shows such a host being found: there, the tester's case ends with `top` never calling the cluster whole.
