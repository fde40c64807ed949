# Bug 832: `swap off` on a host that lacked the memory got the job killed

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** With 360 MiB out and 220 available, the OOM killer took the `swapoff` children and then the job.

**Cause.** Only cgroups' limits were checked, and by then the job had lost its swap: bug 831.

**Fix.** What is out is compared with what is available, and with the free room of other swap areas, before anything changes and ten times a second after.

**Cost.** It refuses if less than 1/32 of the host, or 256 MiB, would be left.

**Test.** `a_short_host_refuses` in `tests/swap/failed_swap_off.sh`.
