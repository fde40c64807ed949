# Bug 135: `top` misses an unlisted host whose name shares 64 bytes with another's

Status: fixed. Found by: an independent tester, attacking the fix of bug 114.

**How it shows.** A borrower's host is not among the peers of the agent that `top --cluster` asks, and its `host` setting begins with the same 64 bytes
as a listed host's. After a donor has lost its disk, `top` shows every host answering and `0 B degraded`. Names that differ earlier are told apart.

**Cause.** `Name::of_volume` cuts the host's name to 64 bytes, and `Sampler::unseen_borrowers` compares those.

**Fix.** A longer name ends in a hash of the whole.

**Cost.** None known.

**Test.** `test_top_tells_hosts_apart_whose_names_begin_alike` in `tests/operations/test_open_guesses.py`; it failed without the fix.
