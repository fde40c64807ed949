# Bug 827: swap was turned on under a kubelet that would not start again

Status: fixed. Found by: an independent review of the swap engine, by reading.

**Cause.** A kubelet refuses to start while `/proc/swaps` lists an area, unless `failSwapOn` is false. Nothing checked that, so a node would have been lost at its next restart.

**Fix.** Before it turns swap on, the agent finds the running kubelet, and reads its flags, its configuration and its drop-ins. The files decide, and not the kubelet's `configz`,
since it is the next start that matters, and since the package has no account in the cluster. At boot the agent starts first, so a host that has `/var/lib/kubelet` but no kubelet
is refused too. The installer, `doctor` and each refused pod say what to set.

**Cost.** One more library, yaml-cpp, and the setting `kubelet_allows_swap` for a kubelet that is built into another program. After a boot, a node's swap comes with its first
paged container. A kubelet that is installed, or given its default back, while swap is on is noticed only by `doctor`.

**Tests.** `swap/test_default_engine.py::test_a_kubelet_can_always_start_again` has a stand-in. `make test-kubernetes` restarts a real one before and after.
