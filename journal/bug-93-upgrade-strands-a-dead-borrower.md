# Bug 93: during the upgrade from protocol 4, an old pager that crashes keeps its slabs on the old donors

Status: open. Found by: an independent tester.

Its release message comes from its host's new agent, which the old donors cannot understand. They free the memory after the
lease and the disk after their hour, or when they are upgraded; until then their drains wait. No page is lost.

No fix was tried. It would take a second handshake in the agent, the one that protocol 5 replaced for being unsafe. It is a cost of that
change of protocol. `test_a_release_message_is_sent_to_a_donor_of_the_last_protocol` shows it, and is expected to fail.
