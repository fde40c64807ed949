# Bug 975: After `swap off`, a container that had not paged yet was killed at its resident size

Status: fixed. Found by: an independent check of the connectors.

It is [bug 961](bug-961-stop-and-start-kills.md), found at the same time with no stop of the agent.

**Test.** `a_job_outlives_a_stop_and_a_start` in `tests/swap/failed_swap_off.sh`. `gives_a_pod_its_limit_back` used to demand that such a container's pod had its own limit
after `swap off`, at which the container would be killed. It now demands that the container can grow, and that the pod has its limit back when that ends.
