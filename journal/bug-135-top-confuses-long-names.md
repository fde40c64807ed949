# Bug 135: `top` misses an unlisted host whose name shares 64 bytes with another's

Status: open. Found by: an independent tester, attacking the fix of bug 114.

**How it shows.** A borrower's host is not among the peers of the agent that `top --cluster` asks, and its `host` setting begins with the same 64 bytes
as a listed host's. After a donor has lost its disk, `top` shows every host answering and `0 B degraded`. Names that differ earlier are told apart.

**Cause.** `Name::of_volume` cuts the host's name to 64 bytes, and `Sampler::unseen_borrowers` compares those.

**To avoid it.** Let names differ within their first 64 bytes, or list every host as a peer.

**Not tried.** A longer name could end in a hash of the whole.

**Test.** `test_top_tells_hosts_apart_whose_names_begin_alike` in `tests/operations/test_open_guesses.py`, expected to fail.
