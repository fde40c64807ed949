# Totals and local loans

[The sizes](../docs/sizes.md) says how these work now. All figures are from 16 cores (Linux 7.3,
cgroup v1) that were shared with other work, at load averages of 25 to 90, and from one disk that
all modelled hosts shared. Counts are exact. Times are single runs, and say little unless they
differ severalfold.

## Showing a total

Runtimes size themselves from their cgroup's limit. Under a pager a JVM with its default heap died
of `OutOfMemoryError` with the donors idle. Two ways to show a larger limit were considered:

| | for | against |
|---|---|---|
| The cgroup's limit is the total, and the pager alone holds the resident size. | Nothing is faked. | A stopped or slow pager lets the container take its total from the host. On v2 the pager needs `memory.high`, which Node.js and Dask read too. |
| **The cgroup's limit is the resident size, and files are mounted over it.** | The kernel still enforces what the host has planned for. | It needs a mount namespace. |

Covering the cgroup's own files is not enough. Dask reads only the top of `/sys/fs/cgroup`, so that
is covered too; and the root of v2 has no `memory.max` to cover, so there `run` makes a cgroup
namespace.

`make test-repeats` runs all four runtimes past their resident size, under `run` and under the hook,
on the machine's own cgroup version. On Linux 6.12 with v2, under qemu, they were asked once, both
ways, with 256 MiB resident and a total of 1280: the JVM's heap was 320 MiB, Node.js's 664 MiB,
DuckDB's limit 1.0 GiB, and Dask's `MEMORY_LIMIT` 1280 MiB.

The default total was first four times the limit. That killed one of our own tests, which floods a
container with four times its limit on purpose, and is no leak. It is now eight times. A default
total is not shown to the program: a heap that was tuned to its limit would grow eightfold.

## Three designs for a loan

1. **Page to memory on the same host.** A donor that lends to its own host's volumes would need
   nothing new, and could take the memory back as it does now. Modelled by paging over loopback with
   no added delay.
2. **Raise the limit when the container reaches it.** Built by asking only 8 MiB before the reserve.
3. **Raise the limit well ahead,** before the pager would attach. Chosen.

At 20% over the limit (`make bench OPTIONS="strings hotset node --delay-us 0 --local-loan"`):

| | unconstrained, best | 1 | 2 | 3 |
|---|---|---|---|---|
| `strings`, s | 11.2 | 159.3 | 12.4 | 12.2 |
| `hotset`, s | 10.2 | 47.1 | 10.7 | 10.6 |
| `node`, s | 12.5 | 61.8 | 19.1 | 18.0 |
| faults that waited for a page | | 561,130 to 792,503 | 0 | 0 |
| first touches that the pager served | | | 11 to 415 | 0 |
| attached to, and throttled | | all | all | none |
| the pager's CPU, s | | | 0.10 to 0.56 | 0.04 to 0.07 |

The first fails because a fault's cost is not the network's. The second was expected to be much
slower than the third, and here was not. But it stops each program with ptrace, and leaves it with a
helper thread and registered mappings for good. The third's price is that loans are larger than what
is used of them.

With the third, all seven engines at 20% over used loans of 0.6 to 1.1 GiB. None had a fault or was
throttled, only `polars` was attached to, and the pager took 0.06 to 0.33 s of CPU. Their times
ranged from 0.45 to 2.0 of the unconstrained run's, which is the machine's noise.

## Getting it back

Writing the old limit at once is no way: v1 refuses a limit below the usage, and v2 kills. So the
pager makes faults wait, evicts as if the limit had fallen, and lowers it behind the evictor.

`make bench-loans` calls loans while the containers rewrite all their memory. Every byte was right
afterwards. Seconds until `reclaim` returned, in every run that was made:

| on loan | containers | no trouble | a donor dies | the pool is full |
|---|---|---|---|---|
| 2 GiB | 1 | 1.88, 6.03, 7.09 | 2.29, 4.21, 3.67 | 3.50, 9.18, 3.45 |
| 2 GiB | 25 | 3.20, 9.10, 7.65 | 6.25, 5.40, 4.80 | 2.40, 3.92, 2.85 |
| 1152 MiB | 1 | 1.41 | 1.41 | 1.82 |
| 1152 MiB | 25 | 3.90 | 3.07 | 1.94 |
| 768 MiB | 1 | 2.15 | 1.36 | 1.23 |
| 768 MiB | 25 | 2.94 | 2.47 | 1.69 |

The first run of 2 GiB had limits of 4 GiB and 256 MiB, and the rest 2.5 GiB and 128 MiB.

**So the 2 s were mostly missed.** With ten cores idle, 2 GiB still took 2.7 to 3.6 s, at about the
640 MB/s that `dd` got from the disk just afterwards. That disk took both donors' copies, and the
other work's writes too. It has not been measured with a disk for each host. The default
`loan_return_rate` was 1G. That allows 1.5 GiB, which is about what those engines need, and more than this
machine could return in time, so it is now 512M; each late loan halves it again. The agent should take the rate from what its
disk and its pagers have achieved, and does not yet.

**Silent donors.** The audit cut a host off and called its loan of 128 MiB, which took 4.5 s: the
volume waits 3 s for a crowd of silent donors before it settles for its own disk. While a loan is
called, a search for donors now ends after 0.2 s. The same schedule then had no reclaim over 0.81 s.

**Copies ahead of need** were not built. The kernel does not say which pages have changed, so each
would still have to be moved out, read and compared when the loan is called. That saves only the
sending, and only for pages that have not changed. It also needs the mappings registered, which is
what the third design avoids.
