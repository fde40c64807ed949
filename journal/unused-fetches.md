# Fetched pages that nobody uses

**Problem.** A timeline of Lucene at 20% over showed 500 to 700 MiB of its 3.9 GiB limit in the swap cache and mapped by nobody, beside an excess of 790. H2 reached 950 MiB, and DuckDB 850.
These were pages that had been fetched and never used. No advice reaches a page that is not mapped, and the kernel never came to them, since written pages always lay before them.
So the coldest pages of all were the only ones that could not leave, and a job that was 20% over ran as if it were 40% over.

[The policy's first entry](policy.md#what-failed-and-wrong-guesses) had seen them in DuckDB and judged them a small lever. That was the wrong guess: it had not looked at the JVMs, where they pile up through the whole run.

## Options

| | |
|---|---|
| Ask the kernel's swap tables which slots are cached | Exact, but some kernels give no way to those tables, the measuring machine's among them. |
| Give the kernel a turn | Tried before. It evicts the mapped pages that it meets on the way. |
| Join their region | That makes clean pages dirty. |
| Map every fetched page as it arrives | The minor faults are how the predictor follows a scan and scores its rules. |
| **Map them when their prediction ends** | Chosen. The predictor knows what it fetched. They are then clean, idle pages, which the planner takes first. |

They are mapped by reading a byte through `/proc/PID/mem`, which takes no pin. `process_vm_readv` does, and so copies what a fork shares; `test_policy` checks that this does not.
The first read that turns out to be a major fault ends the work on that region, so a page that the kernel has dropped meanwhile costs one read, about a thousand times in a run.

## What each change gave

Single runs at full size, 20% over, on 32-core EPYC virtual machines with Linux 6.18. One build's times differ by 0.1 to 0.2 from run to run, so trust the counters.
Each cell has the slowdown, and then GiB read, thousands of major faults, and the mean MiB that were cached and not mapped.

| | Lucene | H2 | DuckDB |
|---|---|---|---|
| 5f660645 | 1.99; 10.8, 78, 447 | 1.84; 6.2, 167, 380 | 1.50; 3.3, 28, 560 |
| mapped when the prediction ends, three runs | 1.45 to 1.68; 7.5, 47, 115 | 1.50 to 1.55; 5.6, 44, 163 | 1.33 to 1.38; 2.2, 13, 18 |
| and dropped at once | 1.69; 8.9, 50, 123 | 1.56; 6.2, 54, 202 | 1.34; 2.7, 18, 37 |
| or with predictions that end sooner (kept, and one setting fewer) | 1.51; 7.1, 41, 69 | 1.38; 3.6, 18, 109 | 1.30; 2.0, 14, 0 |

Small dirty victims now weigh 0.15, not 0.5. The policy then sent 150 to 370 MiB of them out of Lucene, for 1,100, and its interrupts between processors fell from 2.1 to 1.5 million.

## Would a better choice of victims help?

Hardly. The accessed bits of four unconstrained engines were recorded every 150 ms, and replayed by chunks against a limit of 20% over. The bits were hidden between clearings, as they are from the planner. MiB missed:

| | Lucene | H2 | DuckDB | Polars |
|---|---|---|---|---|
| Belady's bound | 1,957 | 579 | 621 | |
| the planner's rule, by intervals | 6,836 | 3,821 | 820 | 2,637 |
| least recently used | 6,157 | 3,384 | 657 | 2,397 |
| intervals only once they have repeated | 6,116 | 3,430 | 657 | 2,397 |
| a table of hazards by age and interval, learnt as it runs | 6,033 | 3,435 | 1,473 | |
| at random | 13,963 | 11,144 | 3,835 | |

The bound knows when a collector will come, which no history tells. No rule beats the planner's by more than a fifth, so the cost of a transfer matters more than the choice.

## Tried, and not kept

Commit 3e0e4c07 has these as switches, with the recorder and the replay. The last two are 7f8cf72f and 01df6f72.

| | result |
|---|---|
| Trusting an interval only once it has repeated | The replay's tenth did not show. `graph` read 4.1 GiB for 3.4, and `matmul` 24 for 22. A first form let the oldest go first even in a loop, and `graph` read 8.0. |
| Clean victims first while writes lag | Lucene wrote 3.8 GiB for 6.4 and took half as many faults again. No gain in time. |
| A headroom of 150 ms, or of 2.5% at least | Lucene wrote 6.7 to 11 GiB for 5.9: written pages were used again before they were freed. |
| Fetching 16 MiB to each side of a fault while there is free room | DuckDB read 4.5 GiB for 2.8, and waited as long. |
| Blocks of 32 MiB; victims spread evenly over a loop | More waste, and no less waiting. |
| Following a rule only from 55% used | A fifth to a third less waste. H2 took 72,000 major faults. |
| Joining regions that have holes, one at a time | Less waiting for the lock, but the kernel chose 1.9 GiB for 1.2. |
| Joining regions that are partly in swap | One join in fourteen, and no gain apart from the new weight. |
| No optional joins; weighing victims that need a join at 0.4 | Within the noise. |
| A clock over single pages, for random use | memcached took 60 s for 62, with 304,000 major faults for 337,000 and under half the interrupts. But the pages that the kernel reads around a fault then never leave: 275 MiB on average, and more in a longer run. It needs `vm.page-cluster = 0`, or a way to find those pages. |
| Keeping a chunk's interval when its bit has been set for long | `matmul` read 20 GiB for 22, and `graph` 3.2 for 3.4. Nothing showed on the engines. |
