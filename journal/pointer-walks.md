# Reading ahead along pointers

## The problem

A sort of lines, or a pass over a column of strings that has been sorted, takes faults that look random. They
were our worst cases: such programs ran 6 to 20 times slower. But the addresses are no secret. They lie in an
array in the program's own memory, and the thread is stopped in the middle of it.

## Is it worth building?

The counter that tells a shadow of a fault can give the registers too. A throwaway probe noted, at each fault,
every cold page that was pointed to from near a register, from near a word of the stack, or from the faulting
object. A source counted if 40% of its pages faulted within the next 64 faults. Single runs at half size:

| faults foreseen | `sort` at twice its limit | `node` | `hotset` | `ledger` | `jvm` | `go` |
|---|---|---|---|---|---|---|
| by any source | 87% | 31% | 23% | 20% | 4% | 1% |
| by the faulting object | 0 | 6% | 3% | 18% | 0 | 0 |

So it would do nothing for collectors, whose work lists are stacks, and much for arrays. Following the pointers
in the faulting object was not built.

## What was tried

Thousands of faults, in single runs at half size. `sort` is at twice its limit. The others are 20% over: a C++
`std::sort` of half a million strings, which then reads and frees them, and a program much like `strings`.

| | `sort` | C++ | pandas |
|---|---|---|---|
| before | 731 | 730 | 529 |
| a register must point at the element, at each fault | 210 | | |
| a register or the stack finds the array once; later faults are looked for further along it | 91 | 465 | 250 |
| a fault may lie just before its pointer, as in `free` | | 431 | 242 |
| search again at once after a walk that paid (**chosen**) | 87 | 407 | 256 |
| and the next sweep spares what was fetched | 93 | 412 | 215 |
| or each such page counts as a fault, for the region's heat | 103 | 458 | 293 |

Up to 48 pages come in one round trip, on the shadow's own thread. A walk that passes over a missing page follows
only some of its pointers, and has its window halved. That check needs no marker and no accessed bit.

## What it gains and costs

Seconds, in turn, on a quiet 32-core EPYC, with the commit that brought it and the one before:
`make bench OPTIONS="NAME --rivals none --reuse --seed 6121 --percent 60"`, four programs at a time.

| | enough memory | before | after | thousands of faults |
|---|---|---|---|---|
| `sort`, twice its limit | 6.5 | 84.8, 78.0, 81.4 | 56.6, 53.5, 52.7 | 798, then 206 |
| `strings` | 5.5 | 119.4, 118.4, 113.6 | 70.2, 70.6, 74.9 | 1,414, then 578 |
| `hotset` | 6.1 | 71.6, 67.2, 71.2 | 64.7, 68.8, 55.4 | 655, then 544 |
| `jvm` | 6.3 | 20.4, 15.8, 17.0 | 18.1, 17.3, 15.9 | 188, then 167 |
| `go` | 4.8 | 11.0, 9.3, 9.4 | 10.2, 9.2, 9.1 | 74, then 67 |
| `records` | 6.9 | 36.6, 31.8, 34.5 | 35.9, 33.9, 32.7 | 189, then 188 |
| `node` | 7.7 | 29.7, 26.2, 26.7 | 31.3, 28.4, 27.0 | 131, then 129 |
| `hashjoin` | 4.8 | 19.7, 17.4, 18.4 | 19.7, 19.5, 19.0 | 112, then 113 |

The first two gain a third and two fifths. `hashjoin` and `node`, which have no such array, may lose 5%: their
ranges overlap, and four more pairs of `hashjoin` alone gave 8.5, 7.4, 7.7, 7.6 s against 7.5, 7.3, 8.4, 7.7. `strings` was written for this, so it is not an unseen program.

We had expected far more from a quarter of the faults. But a scattered page still costs about 10 µs, as it is
copied in and evicted by a call of its own. And **`strings` is still 13 times slower than with enough memory**:
what is left is reached through an array of indices, a hash table, or the allocator's free lists.

## On busy cores

All of that was measured on quiet cores. On busy ones a lone thread gets no shadow, so nothing was read along its
pointers, and [the audit](independent-check.md#with-pointer-walks-and-bare-forks) found `strings` too slow. Now whichever
server takes such a thread's fault borrows its ring. `strings 1 8` at twice its limit, one run each:

| | seconds, before / now | thousands of faults |
|---|---|---|
| 8 quiet cores | 23 / 24 | 380 / 380 |
| 4 cores, each with a busy loop | 88 / **55** | 897 / **369** |

A crowd that has no such arrays may lose 5% by it. In turn, `make bench-crowd OPTIONS="--cores 8"` gave its faster
half 46, 42 and 47 thousand faults a second before, and 43, 45 and 40 after.


## When faults are slow

A thread gets a shadow only if its faults come within 2 ms of each other, and what a shadow had learned ended with it. So
[on separate machines](separate-machines.md#slow-faults-were-not-read-ahead-of) little was read ahead, where it pays most. Now a
thread's ring and walks pass from one shadow to the next, and any server uses them while the cores are busy or most lone faults take over 300 µs.

With 2.5 ms added to each round trip, `test_pointers_are_followed_though_faults_take_milliseconds` was given up after 120 s
before, and takes 8 s. With 10 µs, in single runs on four busy cores, `strings 1 8` at twice its limit took 25 s before and 21 s after,
and `sort` 5.3 s both times.

## An array that the pager has not heard of

A late run in the audit had read *nothing* along pointers, even after those fixes. The walk would look only at pages
that the map had as resident, and a small new mapping stays unwatched for long. A reviewer had met that in a hazard, and made
the hazard's array earlier; but real programs make theirs late. Now the kernel is asked, where the map knows nothing.

| | before | now |
|---|---|---|
| runs of `strings` that lost the walk for much of a pass | 6 of 9 | 0 of 9 |
| at 8% of its size in 53 MiB, six at once: seconds | 39 to 63 | 32 to 34 |
| and thousands of faults | 348 to 940 | 343 to 366 |
| runs of the tests that failed, with the hazard as it first was | 8 of 8 | 0 of 16 |

A fifth of the faults that remain come as `take` goes through an array of indices. Following those was not built.
