# Bugs 360 to 369: what building the swap engine left open

Each now has [a file of its own](bugs.md).

| bug | what is wrong | how it is known | what to try |
|---|---|---|---|
| 363 | The kernel merges reads of neighbouring slots, so a lost page can fail up to 128 KiB around it, which may be another process's. | Read in the code. The guest tests, which lose whole programs' pages, saw `SIGBUS` only in the owner. | Turn merging off while the volume has lost pages. |
| 364 | On cgroup v2, a container whose pages cannot leave creeps past its limit, and is killed if the agent is away just then, or its pod's limit comes first. | The creep was measured: 16 to 18 MiB in a stall of 20 s. See [the adviser](adviser.md). | [Fixed](no-page-can-leave.md), but for the creep. |
| 365 | On cgroup v1, system calls fail with `ENOMEM` or `EFAULT` when swap, or the container's own share of it, is full. | Read in the kernel's source. | [Fixed](no-page-can-leave.md) while the agent runs. |
| 366 | A loop device does not survive the death of the server, its standby and the agent at once. It now survives that of any two: the agent copies the connections with `pidfd_getfd`, and `swap recover` copies them from there. | An expected failure in `test_server_faults.py`. | systemd's store of descriptors. |
| 367 | `attach` can let go while pages are still in swap. | The promise check `swap_contract`: with donors then paused, the program waited. | Its check lets 512 KiB for each processor pass, and one round of reading misses what is forked or moved meanwhile. It now goes on until three rounds find nothing. Unmapped tmpfs files within that slack remain. |
| 368 | A stalled page-in does not show in the status. | The promise check `swap_figures`, with a stall of 7 s. | Fixed: the adviser looks for a thread that sleeps in a page-in. The test is `shows_a_stalled_page_in`. |
| 369 | A modelled host turns swap on for its first container, which takes 0.4 s. One that is discovered does not wait for that. | The promise check `swap_next_jobs`: killed 50 ms before `swapon`. | With `attach_under` it is now turned on at the start, as on a real host. The agent tells systemd that it is ready only after that, so runtimes that start after the service find swap on (`tests/package/test_first_start.py`). That start takes as much longer. `cluster up` does not wait. |
