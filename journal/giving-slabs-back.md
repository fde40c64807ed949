# Giving slabs back after scattered discards

A swap area's volume lives long, and when one of two containers is killed, half of the cells of every stripe come free. Donors must then soon hold
no more than the rest needs, plus a stated slack. Compaction already saw to that, so nothing was changed. The slack is 35% and four stripes.

A smaller one would have a volume that rewrites its pages at random compacting more of the time. That was not measured.

Single runs of `spillway device`, all hosts on five cores of a busy machine. 2 GiB were written and 1 GiB discarded.

| | needs | with the slack | donors held |
|---|---|---|---|
| two copies, every other page, idle | 2,048 MiB | 3,021 MiB | 2,880 MiB after 4.3 s; 304 MiB moved |
| two copies, one of two clients' writes, the other at peak load | 2,048 MiB | 3,021 MiB | 2,880 MiB from 6 to 28 s |
| 4+2, likewise | 1,536 MiB | 2,842 MiB | at most 2,688 MiB from 3 to 28 s |

Compaction moved about 220 MiB/s. At that rate 30 s would be enough for a survivor of about 18 GiB in one volume.

**Test.** `tests/unit/compaction_test.cc`.
