# Slabs that outlast the agent

**The problem.** With [three copies in memory](donor-to-donor.md), one bug or one upgrade that ends every agent would lose every page. That is likelier than any loss of three racks.
Even written through, a restart cost a drain or a repair. [Which memory can last](freeing-slabs.md) was known; where to keep it was not.

## Where

| option | |
|---|---|
| System V segments, locked and collapsed | No mount, and huge pages on 6.1. But the first write races the collapse, and a killed test leaves them behind. |
| The agent mounts a tmpfs | Under systemd its mounts are its own. By hand it leaves one behind. |
| systemd's store of descriptors | It lets go when a unit has failed too often, which is the very case of one bug. |
| **A mount that the package makes** | Chosen for real hosts: a tmpfs with `noswap,huge=within_size`, or a ramfs before Linux 6.4. `within_size`, since a slab can be smaller than a huge page. |
| **The same file system, mounted nowhere, and open in one process** | Chosen for `cluster up`. Nothing is left when its processes end, however they do. |

The agent finds either without a setting, since 2642cefe refuses unknown ones and must still start in such a cluster. With neither, its slabs are anonymous, as before.

**The header** is one page of one file, replaced by one `pwrite`, which no kill can tear. A mapped header would need two copies and a switch.
It does not say which blocks are unsaved, only whether any ever was. So the page path writes it once for each slab, and the next agent saves such a slab whole if it has to.

**A restart and a stop** are different signals. `SIGTERM` had to keep its meaning, since a shutdown sends it. A restart with another `listen` or `slab` counts as a stop.
After a kill such settings are refused if they would cost pages.

**The charge.** Slabs stay charged to the agent's cgroup, so at a limit there a kill would free nothing, and each next agent would be killed too. The offer stays an eighth under the limit that it finds at its start.

## Measured

Linux 7.3, two virtual processors of a busy machine, 1,200 slabs of 32 MiB, all on huge pages. Single runs.

| 40 GB | |
|---|---|
| from the kill until the next agent serves them | 0.39 s |
| from letting them go until the system has them | 0.17 s |

The page path, with the same program, two donors without disks, and five runs of each in turns. Medians and ranges:

| | anonymous | tmpfs |
|---|---|---|
| reads of 4 KiB, 32 at once, MB/s | 677 (454 to 776) | 632 (476 to 978) |
| reads of 256 KiB | 1,461 (1,346 to 1,776) | 1,619 (1,128 to 1,716) |
| writes of 4 KiB, 32 at once | 584 (532 to 685) | 523 (490 to 759) |
| writes of 256 KiB | 538 (240 to 667) | 570 (445 to 649) |
| first writes, through a device | 280 (270 to 340) | 240 (200 to 250) |
| a donor's processor time to touch 1 GiB, s; eight runs | 0.13 (0.13 to 0.62) | 0.135 (0.13 to 1.58) |

The machine's load was 60, so a difference of a tenth would not show. First writes were slower in this set, and as fast in an earlier one (240 and 260, before the change below).
The likely cause of the spread is memory that the hypervisor has yet to supply, as in the longest times of the last row.

## What failed

**A lease waited for the workers.** They touched new slabs with `MADV_POPULATE_WRITE`, which holds the lock on the process's map, and mapping a file needs that lock on the event loop.
The 1,200 leases took 95 s, as long as touching the memory. Now the workers take faults, which lock one mapping each, and the leases take 2.5 s.
A fault cannot fail politely, so under strict overcommit a slab's pages are allocated with its file. That branch has not been run.

**Huge pages were to make first writes faster.** They could not: anonymous slabs had them already. Only a host with `transparent_hugepage=never` gains them.

## What is left

- Before Linux 6.4 slabs have small pages, and 40 GB [take about a second](freeing-slabs.md) to free. The page path was not timed there.
- An agent whose disk hangs at its start serves and reclaims none of its slabs until that ends.
- Nothing frees the slabs of an agent that is killed and never started again, but a reboot or an operator.

## The floor of the disk

A donor reserved room for each slab until 1 GiB was left. A kubelet evicts pods at 10% free, or 15% where it keeps images, so lending evicted pods that had never opted in.
It now stops at 20%, and when others take more it asks for as many slabs to be moved, the least read first. It cannot just delete their places, since a reclaim may need them.
Modelled hosts have no floor: a developer's disk is often fuller than that.
