# Bug 93: during the upgrade from protocol 4, an old pager that crashed kept its slabs on the old donors

Status: fixed; the fix and its test went with [protocol 6](keys.md). Found by: an independent tester.

**Cause.** Its release message comes from its host's new agent, which the old donors could not understand. They freed the memory after the
lease and the disk after their hour; until then their drains waited. No page was lost.

**Fix.** A release message for a known death answers a challenge of version 4. No other call does, so a pager or a witness still refuses such a donor by name.

**Cost.** That handshake shows a token to whoever knows the cluster secret, which is why version 5 replaced it. Here the volume is dead, and the token only frees its
slabs at that address or reads their sealed pages. A donor of version 4 is not told of a reboot, and deletes those slabs after its hour.

**Tests.** `test_a_release_message_is_sent_to_a_donor_of_the_last_protocol` now plays the whole exchange. It fails on 233727e.
