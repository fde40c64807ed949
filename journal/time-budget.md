# Where the time goes

The main job at full size: one engine of 5 to 6.5 GiB and eight threads, 20% over its limit, under [the policy](policy.md). It ran on a 32-core EPYC virtual machine with eight modelled hosts,
cgroup v1, loop devices, two copies written through to one disk, and 10 µs. These are single runs. A script sampled the kernel stack of each sleeping thread of the job every 20 ms.
The unconstrained runs were on other machines of the same kind, so the differences are good to a second or two.

**The limit.** What is over the limit must go out twice and come back once. At 25 Gbit/s that is 0.8 to 1.1 s if none of it overlaps with the job's work, which makes a slowdown of about **1.05.**
A job that loops over its memory must move its excess in every pass, so H2's true limit is higher; it was not computed.

| | Polars | XGBoost | DuckDB | Dask | H2 |
|---|---|---|---|---|---|
| seconds: unconstrained; the limit; **measured** | 21; 22.1; **26.1** | 18.1; 18.9; **23.7** | 20; 21.1; **27.5** | 25; 25.8; **26.1** | 18.2; 19.2; **32.4** |
| GiB over the limit; written; read | 1.1; 1.9; 2.9 | 0.8; 1.3; 0.9 | 1.1; 3.0; 3.4 | 0.8; 1.5; 2.7 | 1.0; 5.7; 5.3 |
| thousands of major faults | 1.8 | 1.2 | 26 | 6.3 | 59 |
| thread-seconds asleep: on a read | 2.6 | 0.7 | 13.1 | 3.8 | 25.2 |
| on the lock on the mappings | 2.5 | 0.4 | 1.7 | 2.2 | 29.8 |
| in the job's own reclaim | 0.5 | under 0.3 | 2.7 | under 0.3 | 2.5 |
| the machine's user seconds, with Spillway's | 110, from 94 | 141, from 114 | 169 | 78 | 221, from 144 |
| its system seconds | 48, from 18 | 16, from 4 | 86 | 82 | 97, from 6 |
| the agent's seconds: deciding; advising out; fetching | 7; 7; 4 | 6; 3; 1 | 8; 16; 8 | 7; 5; 4 | 9; 24; 13 |

Unconstrained, DuckDB's and Dask's processor times were taken only in slow spells, and are left out. The job has one machine, so there are no machines' finishing times to compare.
A single read takes [about 280 µs](large-transfers.md#an-earlier-study-of-the-lone-read), and the slowest 1% over 700. Under these jobs it is 350 to 1,500 µs of sleep for each major fault, with the waits for fetches under way.

## Why the slow parts are slow

From timelines taken on 14 busy cores of a Xeon virtual machine.

| phase | what bounds it | what would help |
|---|---|---|
| The first burst past the limit. DuckDB takes 1.1 GiB more, and nearly stands still for 2 s. | Writes go at 500 to 700 MiB/s, a fifth of the link, since two copies wait for a disk. | Acknowledging from memory. |
| Reading a large area back. XGBoost's last phase reads 800 MiB in 1.7 s. | Fetches reach about 500 MiB/s, and half of them go unused there. | Fetching earlier, into free room. |
| A collector's cycle. H2 writes its excess five times. | Each region is joined, written, and faulted back page by page. A join holds up every thread that faults. | Fewer or shorter joins; quicker writes. |
| Sparse use, as in DuckDB's columns and in marking. | One wait for a few pages, and a shootdown for each small dirty page. | A shorter lone read. |

The samples miss threads that wait for a stalled one, by spinning as in XGBoost or at a barrier. So a second of sleep can cost a second of wall time, not an eighth.
No job is within twice the limit's loss but Dask.
