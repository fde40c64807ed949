# Bug 326: a container could have its pager attach to a process outside it, and kill it

Status: fixed. Found by: an independent tester.

**How it showed.** An unprivileged container held its pager's scan up for 18 s, and had a listed process exit meanwhile. Root's process that then got the id was given a helper and a filter, and was killed when the container passed its total.

**Cause.** A scan listed the cgroup once, and nothing asked again. [Bug 312](bug-312-stale-id-stops-a-stranger.md) was the same mistake in another place.

**Fix.** The cgroup is listed again just before a process is stopped to be attached to. So it is when it has stopped, and just before the helper is made: while the process is traced, its id cannot change hands.

**Cost.** Two more listings of the cgroup for each attempt to attach; not measured.

**Test.** `test_nor_attached_to_if_it_gets_the_id_in_the_middle_of_a_scan` fails without the fix.
