# Bug 2234: `cluster down` hung in its look for users of swap

Status: fixed. Found by: an independent check of the fix of [bug 2004](bug-2004-forced-swap-off.md), which caused it.

**How it showed.** With dead donors it never ended, and held the lock that `swap off --force` needs.

**Cause.** It read the mappings of a process that was waiting for a page, while another of its threads was waiting to change them.

**Fix.** Each process is looked at on a thread of its own. One that takes over 10 s counts as needing its pages, and the command refuses.

**Cost.** None.

**Test.** `a_waiting_process_holds_no_command_up` in `tests/swap/giving_up.sh`.
