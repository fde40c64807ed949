# Bug 108: a hung file system under the control socket stops the agent

Status: open. Found by: an independent tester.

Borrowers' records are written beside the socket on the agent's loop, so that nothing is granted before it is recorded. The default
is `/run`, which is memory; `spillway cluster` puts it on disk. No fix was tried, and there is no test.
