# Bug 2004: a forced `swap off` destroyed pages beside healthy donors

Status: fixed. Found by: an independent check that ran real work under `run`.

**How it showed.** A paged process had forked, and reading its pages took over 20 s. `swap off --force` and `cluster down` exited with 0, and the job died of `SIGBUS`.
Plain `swap off` failed after 10 s, and said that no page had come, while 99 MiB had.

**Cause.** Progress was read from `Used` in `/proc/swaps`. A slot that a child shares is in use until the kernel has been through the last process.
After two such standstills the command took the server for hung, stopped it, and failed every read.

**Fix.** A read that ends is progress too, and time counts only while a device has a request. The second step is gone: no timeout stops the server.

**Every way to fail a read or give pages up, and the proof that it rests on.**

| path | proof |
|---|---|
| The server fails a read, unasked | Each copy has failed its seal, or its holder has said that it has none. A silent or refusing holder is waited for without end. |
| The server fails the read of a slot that it does not hold | The kernel has discarded it, or a sweep has read in the kernel's tables that it is free. |
| The server fails a write: the watchdog, a full pool, a stuck ending | None is needed, since the kernel keeps the page. |
| `swap off --force` has the server fail reads | The operator's word; requests were waiting for 10 s in which no read ended; and the server finds no holder of that very page within reach. |
| `cluster down` does | The same, for the containers that opted in. No other living process has a page in swap. |
| `swap recover`, and so an agent's start, does for a modelled host that has gone | The same standstill, and no living process has a page in swap. It used to need only that the agent's socket did not answer. |
| The end of a shutdown does | As for `swap recover`, and see [bug 1231](bug-1231-shutdown-took-a-pods-pages.md). |
| One of those four stops the server, and fails all requests | Its own conditions, a second standstill, and the servers' own report that they cannot start. A failed attempt to start one used to be enough. |
| A loop device has lost server, standby and agent | The kernel has ended its connection, and fails the reads itself. Spillway used to end it whenever it could not copy the agent's descriptors, for whatever reason. |
| The server frees all slabs and exits | `/proc/swaps` was read, and lists none of its devices, while [none can come on](bug-2190-area-came-on-behind-swap-off.md). An area whose folder could not be listed used to be overlooked, and so did one whose file in `/dev` had been deleted. |

A process *has* a page if it is its own, or in a tmpfs file that it maps or has open. One that cannot be examined counts as having one.

**Cost.** `--force` now fails, and leaves swap on, if a read hangs though its holder is within reach: behind a frozen server, or a donor whose disk hangs. Killing that process ends the wait.
`cluster down` and `swap recover` can refuse, and then name the process and the remedy. A `swap off` that the kernel holds up for another reason than the devices fails after 120 s, not 10.

**Tests.** `tests/swap/test_giving_up.py`.
