# Totals and local loans

[The sizes](../docs/sizes.md) says how these work now. Unless they say otherwise, figures are from 16 cores (Linux 7.3,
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

## Speed with a loan

On a quiet machine of 32 cores, at 20% over and with the measured rate
(`make bench OPTIONS="engine strings hotset node --no-spillway --local-loan"`):

| on a local loan | slowdown, three runs | median | most of the loan in use, MiB |
|---|---|---|---|
| `duckdb` | 1.05 1.03 1.05 | 1.05 | 1,107 |
| `lucene` | 0.92 1.05 1.08 | 1.05 | 892 |
| `polars` | 1.04 1.00 1.01 | 1.01 | 1,158 |
| `dask` | 0.99 0.97 1.02 | 0.99 | 807 |
| `xgboost` | 0.97 1.02 0.99 | 0.99 | 825 |
| `h2` | 0.99 1.06 1.01 | 1.01 | 1,139 |
| `memcached` | 1.02 0.94 1.03 | 1.02 | 923 |
| `strings` | 1.01 1.11 1.00 | 1.01 | 158 |
| `hotset` | 1.01 1.09 1.02 | 1.02 | 141 |
| `node` | 1.03 0.99 0.98 | 0.99 | 184 |

No run had a fault, and none was attached to. So every median is within the aim of 1.05, two only
just, and single runs scatter by a tenth either way. `lucene` has been enlarged since.

**`node` had seemed slower,** 18 s for 12.5, without a fault. Much of that must have been the busy machine.
But V8 also sizes its young generation from the limit that it starts with. With no pager at all, in a cgroup
whose limit was raised from 748 MiB after half a second, it took 23.6 and 24.5 s of CPU, against 21.4 and
21.7. The benchmark now shows the job a total, as an operator should.

## Getting it back

Writing the old limit at once is no way: v1 refuses a limit below the usage, and v2 kills. So the
pager makes faults wait, evicts as if the limit had fallen, and lowers it behind the evictor.

`make bench-loans` calls loans while the containers rewrite all their memory, and checks every byte
afterwards. At first the pages went to donors like any others, and the agent lent 1.5 s of a configured
rate. **The 2 s were mostly missed:** 2 GiB took 1.9 to 9.2 s, and even 768 MiB up to 2.9. There were
three causes.

| where the time went | |
|---|---|
| Two copies are 4 GiB, and donors [acknowledge at their disks' pace](slow-disks.md). | The one disk of a local cluster writes 1.1 to 1.9 GiB/s. In a fleet, a link of 25 Gbit/s needs 1.4 s for them, if nobody else uses it. |
| With the pool full, one container took 4.2 s for a single copy. | All its writes went to one slab, one at a time, each through a newly mapped buffer. Taking turns among four slabs, with buffers that are kept, gave 1.4 s. |
| Of 25 containers, the first were back after 1.7 s and the last after 2.7. | Those that had finished were paging again, and moving their pages on. The disk wrote 3.4 GiB where 2.5 were owed. |

| design | |
|---|---|
| Let donors acknowledge a called loan's pages without saving them | They would drop those pages if both reclaimed, which breaks P1. And the pool may be full. |
| Copies ahead of need | See below. A program that rewrites its memory leaves none of them good, so no more could be lent. |
| Always to local disk | The simplest. But a small loan would have one copy for some seconds, to no purpose. |
| Measure the donors, and count on them | They can fill, die or be cut off after the measurement. |
| **Lend what the host's own disk can take, and try donors for the time that it leaves over** | Chosen. The deadline then depends on nothing outside the host. |

Donors get only half of the spare time, because where they share the disk their saving outlasts their turn.
With a rate that was set five times too high, they got 0.45 s of a loan that had none to spare, and it took 2.3 s
where the disk alone took 1.45.

**The rate is measured** by a probe that pages out through a real volume. The donor's own gauge would not
do: it knows nothing on a host that lends nothing, and forgets in 10 s. Past returns would not either, since
the first call must be in time too. As with [that gauge](slow-disks.md#no-assumed-speed), the first 0.1 s may
be a throttle's burst and proves little. Under a throttle of 160 MiB/s the probe found 158, and all that it
then allowed came back in 1.23 s. Beside another program's 192 queued requests it found 34 to 48 MiB/s, and
lent almost nothing.

On a quiet machine of 32 cores, three runs each. The containers wanted more than they were lent.

| containers | trouble | lent, MiB | of that in use | back in, s |
|---|---|---|---|---|
| 1 | none | 2,264 2,022 1,660 | 2,068 1,936 1,584 | 1.41 1.23 1.04 |
| 1 | a donor dies | 2,479 2,408 2,128 | 2,066 2,066 2,042 | 1.23 1.30 1.28 |
| 1 | the pool is full | 2,773 2,304 1,530 | 2,066 2,067 1,449 | 1.26 1.25 0.98 |
| 25 | none | 2,226 2,004 1,757 | 1,188 974 735 | 0.82 0.64 0.54 |
| 25 | a donor dies | 2,686 1,939 2,107 | 1,687 915 1,068 | 1.26 0.72 0.81 |
| 25 | the pool is full | 1,904 1,829 2,193 | 889 815 1,162 | 0.54 0.45 0.66 |

The probe found 1.1 to 1.9 GiB/s there. Each container keeps some 40 MiB of its loan free, which is why 25 use
less. Made to lend until they did use 2,070 MiB (`--return-rate 8G`), they gave it back in 1.52, 1.57 and 1.30 s.

**Four things were wrong at first.**

- On two cores the disk is not the limit, and a loan took 1.85 s. Evicting a page costs about 4.5 times the
  processor time that the probe spends on it, not 3. Now 1.1 GiB is lent there, and took 1.40 and 1.63 s.
- One probe that met a stalled disk could call a job's whole loan, and send it to that same disk. A fall now needs a
  second probe, and a disk that lags during a call is helped by donors.
- The host's own donor saves to the same disk in the same reclaim, and drops pages if it is late. So what it
  has not saved is taken off the loans.
- 2 GiB seemed to come back in 0.35 s when a donor died. With nothing yet paged out, the fullest donor was the
  lender itself. The benchmark now spares it, and checks the cgroups' limits.

**Silent donors.** The audit cut a host off and called its loan of 128 MiB, which took 4.5 s: the
volume waits 3 s for a crowd of silent donors before it settles for its own disk. While a loan is
called, a search for donors now ends after 0.2 s. The same schedule then had no reclaim over 0.81 s.

**Copies ahead of need** were not built. The kernel does not say which pages have changed, so each
would still have to be moved out, read and compared when the loan is called. That saves only the
sending, and only for pages that have not changed. It also needs the mappings registered, which is
what the third design avoids.
