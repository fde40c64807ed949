# Bug 310: a paged process that was moved into another paged container was killed

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**How it shows.** The id of a paged process is written into another limited cgroup that has a pager. Once the process fills that limit, it stands still for about 10 s, and that container is killed. No byte is wrong.
The inner of two pagers on a cgroup and its child is refused in the same way.

**The cause.** A mapping can have only one userfaultfd, so the second pager cannot attach. The first keeps serving the process's faults, but evicts only for its own cgroup's limit.

**What was done.** The message blamed a userfaultfd of the process's own. It now names this cause too, and so does docs/limits.md. No fix was built.

**Left to try.** The first pager cannot just let go: it would have to bring all the pages in, under the second limit, before the second pager could evict any. It would have to hand over the userfaultfd and its
records and slots, or watch the other cgroup's limit too. Either is a new mechanism in every pager, for a rare trigger.

**Test.** `pager/test_moved_process.py` is an expected failure.
