# Bug 315: on cgroup v2, a server was killed once its unread sockets had taken the whole limit

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** A server with 500 clients kept up under a limit of 64 MiB. Its donors paused for 15 s while it waited for a page, and its receive queues filled. The evictor sent all of its
memory away to make room for them. When the donors were back there was no room for the page that it needed in order to read, and the pager killed it, with a message. A server that merely reads late ends the same way.

**The cause.** Cgroup v2 charges socket buffers to the limit, and has no limit for them alone. They stop growing only when a charge fails. The pager keeps a reserve free, so none fails until all pages have left.

**What was tried.**

- The fix of [bug 321](bug-321-reserve-crowds-out-a-small-heap.md) shrinks the reserve once sockets take over half of the limit. That should help a server whose sockets level off below the limit, and which the tester
  once saw stand still; that case was not run again. With it, the scene above was still killed, in one run of one.
- In place of the kill, the limit was raised once by the 8 MiB that are allowed. The clients had more to send, so the sockets took that too, and the test's server was killed 3 s later. It was undone.
- A trial program beside the pager set each socket's `SO_RCVBUFFORCE` to 64 KiB once sockets took half the limit. The test's server then lived, in 3 runs of 3 under qemu on Linux 7.3, and its sockets stopped near 20 MiB of 32.
  It was not put into the pager. It would overwrite a setting of the program's, also in a server whose sockets level off above that half and which lives today, and both figures are guesses. By reading, it reaches
  neither full send queues nor connections that have yet to be accepted, which have no descriptor.

Leaving the program a last share of its pages was considered and not built. The cgroup would then sit at its hard limit, where each page-in races the sockets for room, and one that loses calls the OOM killer.

**Left to try.** That lowering of `SO_RCVBUF`, as a last resort and undone afterwards. Or counting socket memory outside the limit, as cgroup v1 does, which breaks the promise of the limit.

**Test.** `test_a_server_outlasts_sockets_that_fill_its_limit` in `pager/test_cgroup_v2.py` is an expected failure.
