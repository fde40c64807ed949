# Bug 2142: after a restart with another `socket`, running volumes never rejoined

Status: fixed for volumes that have had a donor. Found by: an independent check of the operator's tools.

**How it showed.** A device stayed "not answering", and no `reload` reached it. After the next rotation of the secret it could read no page.

**Cause.** A borrower knew only the path that it began with.

**Fix.** Each record names the socket of the agent that wrote it. An agent that finds another there leaves its own in the file `new-socket`, in that socket's private folder, and a borrower that cannot connect follows such files.
A link in the old socket's place was not chosen, since the swap and the containers' labels tell agents apart by where that path leads.

**What is left.** Only a borrower that has had a donor has a record on the disk, so one that has not stays alone, and so does any if `disk_directory`, `host` or `listen` changes in the same restart (bug 2252, found by a check of this fix; an expected failure beside its test shows it). Programs of 91c9fce4 follow no such file.

**Cost.** One more field in a record, which earlier releases ignore.

**Test.** `test_a_volume_follows_its_agent_to_other_sockets_and_back` in `tests/device/test_agent.py`.
