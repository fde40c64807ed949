# Slow donors

A donor that stalled for milliseconds was worse than a dead one: reads went elsewhere only after a fixed 10 ms, and came back as soon as it spoke.
[The manual](../docs/volume.md#when-a-donor-is-slow) has today's rules.

## Figures

`python3 -m bench.slow_donors`: fio reads one page at a time through the device, and the donor that serves it runs for 0.1 ms between stops.
Single runs on two cores of a busy machine, where two calm runs differed by up to a half.

| stopped for | before | after |
|---|---|---|
| 2 ms | 15.6 | 1.14 |
| 5 ms | 31.4 | 1.08 |
| 20 ms | 1.49 | 1.01 |

In calm, 67 of 103,000 reads were asked twice. What the timing costs in processor time was not measured.

Loss and slow links were only simulated (`slow_donor_test.cc`), with one request in eight a write. Two and three copies had 1.03 to 1.08 over six seconds,
and 4+2 had 1.06 to 1.11. The benchmark's cases for them have yet to be run. Nor was the longest wait after a kill measured again.

## Choices

- **Trials, not probes.** An idle donor answers a probe sooner than a busy one does, however healthy both are. So the other copy is given the real load for a while.
- **Service time, not latency.** A request is timed from the answer before it, so that the volume's own queue is not held against a donor.
- **An early hedge changes no donor's reach,** since that has every stripe looked at.

## What failed

- With 2% loss on the borrower's own link, a donor was blamed. Others were compared with a mean that had just been reset, and five late writes were proof enough.
  Now they are compared with the higher of two means, and it takes seven.
- The hedge began at 0.5 ms, before anything was known. A slow donor that forged pages then lost every race, and its answers were never checked. It now begins at 10 ms.
  An answer that comes second is still not checked; the scrubber finds such damage.
- With 4+2 and loss the slowdown was 1.9. The guess was slow detection. In fact writes waited for a lease, while placement waited for that very donor's load.
