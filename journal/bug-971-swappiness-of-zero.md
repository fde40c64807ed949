# Bug 971: with `vm.swappiness = 0`, every container hung at its limit

Status: fixed. Found by: an independent check of the connectors.

**How it showed.** On cgroup v2 no page left. The status said "waiting for swap" beside an empty swap, and `doctor` found nothing.

**Cause.** With 0, reclaim in a cgroup takes no anonymous page, and v2 has no such setting for a cgroup. Hosts that are meant not to swap often have it.

**Fix.** It is raised while swap is on, and put back afterwards. While a container is paged the agent looks twice a second, since a tool that applies sysctls may reset it.

**Cost.** Processes in the root cgroup, which no fence covers, can be swapped sooner. A host that got its 0 only after swap was on ends with that 0.

**Test.** `swap/test_default_engine.py::test_pages_leave_though_the_hosts_swappiness_is_zero`.
