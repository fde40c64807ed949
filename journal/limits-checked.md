# Waiting, renewal, huge pages and read-ahead, tried from the manual

Somebody who wrote none of it used what followed 71c158e as an operator would. No byte was wrong.
`tests/swap/test_open_bugs.py` shows what is left of 460 to 463.

## Bugs

| bug | how it showed | cause | state |
|---|---|---|---|
| 460 | Linux 6.12, an idle job of 64 MiB with a limit of 16. During `swap renew` it had 24 MiB resident, and with the agent paused all 64. | `memory.high` throttles only the container's own threads, and not `swapoff`. Only reclaiming ahead pushes back. Cgroup v1 held the limit. | The agent now calls its own renewal off while a container is far past its limit. Open for one by hand. |
| 461 | On v1, writing 200M to the limit of a container that was frozen at its own two limits gave `EINVAL`. | The kernel keeps the limit under `memory.memsw.limit_in_bytes`, which the adviser has set. | Open. That file is the only stop while the agent is away. |
| 462 | A pod of 16 MiB kept a limit of 1 GiB after `swap off`, and when its container ended with the agent away. It had none for good once its container had had none for a moment. | Only the adviser lowered it, and took "no limit" for the owner's choice. | The first and the last are fixed. The next agent finds only containers, so it misses a pod that has none left. |
| 463 | On v1, a frozen job outlived `SIGKILL` until an agent was started. With an agent, `SIGALRM` did not end it. | The v1 freezer holds every signal back. The agent thaws for four of them. | Open |
| 464 | With huge pages at `madvise`, a program that touches one page in sixteen took 8.7 MiB. With swap on, it was killed past a total of 64 MiB, and filled a limit of 32 MiB in a cgroup that was not opted in. | The host's huge pages of 64 KiB. | They are now off by default. |
| 465 | A loop over 256 MiB of shared memory with a limit of 128 paged in 259 to 311 MB/s with `shmem_enabled` at `never`, and 57 to 71 MB/s at `within_size`: three runs of each, in turn, on Linux 7.3. Major faults rose from some 400 to 7,800. | A guess: `MADV_WILLNEED` reads one page of each large swap entry. | `shmem_enabled` is now left alone. |
| 466 | On v1 with the compressed tier, `swap off` under six jobs failed, and one that had no total was killed at 237 MiB, to which the tier had lowered its limit. | The adviser can write a limit after `swap off` has read its record. That was taken for the owner's, and kept. | Fixed: any lower limit is raised. |

## What held

- Scans of private and shared memory that fork, kill their children, `mremap`, unmap and discard, with read-ahead and during renewals.
- Up to sixteen threads that scan by system calls at limits from 16 MiB, on v1: no call failed.
- On a loop device: the agent killed twice while the server was paused, and then server and standby killed together.
- A frozen job: `SIGTERM` and `SIGKILL` to `run`, and `swap off` with and without an agent. No freezer was left.
- `disk_copy`: every donor reclaiming or killed, and the device paused, or killed and revived, past its lease.
- Zones given to one host after another under a running volume, and then the only other zone killed.
- Sixteen bad or former settings: each was refused in one line, or worked.

## As documented, but surprising

- With `unsaved_limit`, an orderly stop saves nothing, so restarting all donors at once lost pages.
- A huge-page setting that the operator changes while swap is on is overwritten by `swap off`.
- A renewal takes the tmpfs files of an ended container for dead pages, and makes them resident.

## A guest that hung

`test_a_job_that_fits_its_total_waits[v1]` once timed out at f86ca9f, with both processors of its Linux 6.1 in a soft lockup, in donors' disk threads, and no trace.
Two more runs of that check did not. The likely cause is qemu missing the kernel's patching of itself for the read-ahead's counters, which 95dcd97 ended. That is not proven.
