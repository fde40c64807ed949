# Bug 2127: raising a pod's limit got it killed within `spillway.total`

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** A pod with a limit of 96 MiB and a total of 192 had paged, and was resized to 176. Its allowance fell from 192 MiB to 32 while 97 MiB of slots were in use, and it was OOM-killed.

**Cause.** The allowance was twice the overrun, but resident pages keep the slots that the old one allowed.

**Fix.** That of [bug 2015](bug-2015-a-burst-fills-the-allowance.md): the allowance covers the whole total, whatever the limit. The case that showed it holds since.

**Test.** None of its own. `PodGrants` checks the allowance.
