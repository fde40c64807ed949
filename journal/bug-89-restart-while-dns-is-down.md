# Bug 89: an agent that restarted while DNS was down forgot every peer

Status: fixed. Found by: an independent tester.

**How it showed.** `top --cluster` on that host said that 1 of 1 hosts answered, with nothing degraded, so a rolling restart went on too
early and lost pages. The host's running borrowers were sent an empty list, and put new pages on their disk.

**Cause.** The last answer was kept only in memory.

**Fix.** It is saved in `disk_directory`, as Serf's is. `top` also says when the list may be out of date.

**Cost.** One more small file, `dns-peers`.

**Test.** `test_an_agent_that_restarts_while_dns_is_down_keeps_its_peers` in `tests/device/test_settings.py`; it fails on b583d3d.
