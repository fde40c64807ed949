# Bug 148: a container's socket took the pager's network class

Status: fixed. Found by: a tester's reading, and then a test.

**How it showed.** A container was in a `net_cls` cgroup of its own. After a stop had interrupted a `recv`, that socket had the pager's class, for good. Firewall rules and traffic shaping
by class then miss it. Only a host that mounts `net_cls` or `net_prio`, of cgroup v1, is concerned.

**Cause.** To complete a call, or to learn its timeout, the pager takes a copy of the descriptor with `pidfd_getfd`. The kernel gives a socket the class and the priority of whoever receives it.

**Fix.** If the thread's cgroups of those controllers are not the pager's, the tracer takes no copy of a socket. Each question about it is an errand of a thread that has given up the pager's
descriptors and joined those cgroups. The watchdog no longer takes a standard error that is a socket. A pager that cannot see or write to those cgroups behaves as before.

**Cost.** On such hosts, one more thread and one move between cgroups for each stop that finds a call on a socket, and a hand-over for each question. Unmeasured.

**Test.** `test_sockets_keep_their_class` in `test_guest_kernel.py`, under qemu. It failed without the fix, and passes. It looks at the class only, not the priority.
