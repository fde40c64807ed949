# Bug 520: a slice stayed closed to swap for good

Status: fixed. Found by: `make test-package`, and again by a whole run of `.ci/run`.

**How it showed.** Just after swap came on, a cgroup "forbids swap to all beneath it", and no container there was ever paged.

**Cause.** `swap on` started the agent's upkeep of the fence, and only then closed the cgroups. So both could find one open. The slower then read the other's zero, and saved it as the cgroup's own setting.

**Fix.** The upkeep starts last. A setting is read once, and on cgroup v2 a zero is never saved. That costs nothing.

**Test.** `swap/test_default_engine.py::test_no_cgroup_stays_closed_to_swap` has so many cgroups that the two meet.
