# Bug 2147: one name in `dns` without hosts hid the hosts of all the others

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** With three names, of which one had no record yet or came after a space, the agent knew no peer and every page went to local disk. And `reload` after a change of `dns` reported the old number of peers.

**Cause.** The look-up failed as a whole at the first name that failed, spaces were part of the names, and `reload` did not wait for the answer.

**Fix.** A name that DNS says has no host is logged once and passed over, unless all are so. Spaces are ignored. `reload` waits up to 200 ms, and the peers count as stale until the answer has come.
Any other failure still leaves the last list in place.

**Cost.** The agent's loop stands still for up to 200 ms in a reload that changes `dns`.

**Test.** `test_a_dns_name_without_hosts_hides_no_other` in `tests/device/test_agent.py`.
