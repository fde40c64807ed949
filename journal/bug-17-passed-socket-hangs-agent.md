# Bug 17: any local user could hang the agent

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** A user passed a TCP socket with `SO_LINGER` over the control socket. The agent dropped the last reference,
and slept for as long as the user liked.

**Cause.** Reading a message closes the descriptors that come with it, and so does closing the connection. Both happened on the
agent's only thread.

**Fix.** For untrusted callers the agent peeks first, and never takes bytes that come with a descriptor. A connection with
unread bytes is closed while a short-lived thread holds a copy of the descriptor table, so the last reference goes as that
thread exits, and an exiting thread does not linger. `SO_PASSRIGHTS` would be simpler, but needs Linux 6.16.

**Cost.** One more system call for each read from such a caller, and a thread for each connection that ends with bytes unread.

**Test.** `test_they_cannot_hang_the_agent_by_passing_it_a_socket` in `tests/security/test_local_user.py`, three ways; all fail on b583d3d.
