# Bug 2005: `forget` deleted the slabs of a host whose agent answered

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A host that only borrows had its device paused for longer than the lease. `forget --key` on a donor exited with 0, and every page was lost, while `top --cluster` showed that host as answering.

**Cause.** The command looked for the host's agent among the peers alone, and took not finding it for its absence. It also took an agent that turned the call away, as with another secret, for one that was gone.

**Fix.** Each volume tells its donors where its agent listens. The command now asks the donors for those addresses, and calls them too. If an agent answers there, it counts like any peer.
If something speaks there and then fails the call, nothing is deleted. `--dead-only` now works for such a host from any other, too.

A check of this fix found two holes, each of which lost a paused volume. An agent that is still reading its disk hangs up without a word, which counted as silence (bug 2257); now a connection that was taken counts as an answer.
And a volume named its agent only with a lease, so donors kept an old `listen` (bug 2258); now it tells them when its agent moves. A donor that is out of reach just then keeps the old address, but the command asks every donor.

**Cost.** One more request to each donor, with a flag that older donors ignore, and up to 5 s more if the host is silent. If another cluster's agent has taken the address, it must be stopped for the command.

**What is left.** Donors of 91c9fce4 tell no address, and volumes of 2642cefe name none, so the fix needs one upgraded donor. A host that is silent, or whose agent is not running, can only be taken on the operator's word (bug 350).

**Tests.** `test_it_refuses_a_host_whose_agent_answers_though_it_is_nobodys_peer`, `test_it_refuses_a_host_whose_agent_has_another_secret` and `test_it_frees_a_lost_host_that_was_nobodys_peer`, in `tests/operations/test_forget.py`.
For the two holes, `test_it_refuses_a_host_whose_agent_hangs_up_as_while_it_reads_its_disk` and `test_it_finds_an_agent_that_has_moved_since_the_slabs_were_leased`.
