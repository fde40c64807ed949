# Bug 307: after an upgrade, a record that named a card with a random address was another host's

Status: fixed. Found by: reading the fix of [bug 294](bug-294-random-card-address.md), which caused it.

**Cause.** That fix left such a card out of the host's identity, but older builds had written it into their records. If a borrower died while its agent was replaced by one in another container, its slabs were never freed.

**Fix.** A record may name any card that the host has now.

**Cost.** None known.

**Test.** `test_an_older_builds_record_may_name_a_card_with_a_random_address`, which fails without the fix.
