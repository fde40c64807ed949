# Bug 194: a paged service with `MemoryHigh=` stood still after `daemon-reload`

Status: fixed. Found by: an independent tester.

**How it showed.** On cgroup v2, systemd wrote its own `memory.high` of 128M back while the pager kept 225M resident. The kernel then delayed every allocation, for over a minute.

**Cause.** The pager restored its own value only if it found none.

**Fix.** It does so whenever it finds another, within 250 ms.

**Cost.** None. As before, `MemoryHigh=` has no effect while a service has a pager.

**Test.** `attach_and_let_go` in `tests/pager/cgroup_v2.sh`, under qemu; it fails on 233727e. The tester's run under systemd was not repeated.
