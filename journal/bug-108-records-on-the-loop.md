# Bug 108: a hung file system under the control socket stopped the agent

Status: fixed. Found by: an independent tester.

**Cause.** Borrowers' records were written beside the socket on the agent's loop, so that nothing is granted before it is recorded.

**Fix.** A worker writes them. The loop waits for it for up to 300 ms, and not at all while it is behind.

**Cost.** Two thread switches for each change of a record; not measured. An agent that is killed while that worker is behind leaves
older records to the next one, which learns the rest only when those borrowers call it.

**Tests.** `test_a_hung_file_system_under_the_socket_stops_no_reclaim`.
