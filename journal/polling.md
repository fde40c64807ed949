# Polling, and the home donor

## The problem

Waking a sleeping core costs more than a round trip. But a donor that polls takes a core from its
own host's jobs.

The measurement: one thread reads random 4 KiB pages of 1 GiB through a `PageReader`, from 8 donor
processes on loopback with 10 µs of delay, either back to back or with 150 µs between reads, as a
program that computes between faults would. p50 in µs, two runs each on a busy 32-core machine.

| | back to back | 150 µs apart |
|---|---|---|
| donors never poll | 53, 55 | 64, 68 |
| poll for 60 µs after a demand | 32, 23 | 72, 54 |
| poll for 500 µs, no home donor | 25, 43 | 74, 86 |
| **poll for 500 µs, reads go to one home donor** | **22, 25** | **22, 30** |

Neither half works without the other. With reads spread over several donors, each sees them too
seldom to stay awake, and if they did stay awake it would cost several cores. So placement keeps the
first copy on one donor, and lets the other copies even out the load. The long poll starts only once
two demands have come within 500 µs, and read-ahead starts none.

## A wrong guess: a poller will notice when it is in the way

The first version backed off when a poll took long, taking that for preemption. With the borrower
and four donors confined to one core by `taskset`, a read through the volume took **524 µs**: the
poller was not being preempted, it was keeping its own peer off the core for the whole of its poll.

Now the loop yields between empty polls, which costs next to nothing on an idle core, and times the
yield. A peer gives the core back in microseconds. If others keep it for whole time slices, the loop
stops polling for 20 ms, doubling up to 1 s, because a sleeper is woken ahead of them and a poller
is not.

| p50 / p99, µs | before | after |
|---|---|---|
| free cores, through the volume | 23 / 58 | 23 / 57 |
| one core, through the volume | 524 / 606 | 23 / 38 |
| one core, through a reader | 22 / 524 | 22 / 52 |
| two cores and four busy loops, through the volume | 524 / 6,600 | 25 / 3,500 |

In the last case 105,000 reads set off one hedge, and nothing was rerouted or repaired. The 10 ms
before a hedge is above the scheduler's usual worst, and repair takes 3 s of silence.

## Injected delay

The borrower holds each reply until its arrival plus the delay, and works on meanwhile. Holding it
at the donor would have kept the donor's core spinning for the test's sake. The link caps are the
same hold, with the time taken from queues that the processes share through a mapped file.
