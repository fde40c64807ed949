# Paging programs that use io_uring

## The problem

[A guard that is sent through a ring](what-the-kernel-does-not-tell.md#through-io_uring) discards pages unseen, so
we denied io_uring. Under `run` a program got `ENOSYS`, and fell back if it could. Under the hook the filter came
only when the container neared its limit. By then the program had its ring, was not paged, and was killed. That was a
high price for an operation that no program we know of sends.

## The options

| way | result |
|---|---|
| io_uring's own filters, on a ring or a task (Linux 7.0) | Tried again, and refused again: `EINVAL` for a filter on a ring, a filter on the task, and restrictions on the task. Our 7.3 reports 36 register operations, and the filter is number 37. No kernel of Debian 12 has them, so we could not have tested them. |
| A BPF program on the submission's tracepoint | Not tried again. It runs in every process on the host. |
| Have the hook deny io_uring from the start, as `run` did | A program that cannot fall back, such as fio with that engine, still fails. It remains as the fallback. |
| The pager makes a restricted ring, and hands it over | By reading: the ring would be charged to the pager and have root's limits, and its polling thread would be the pager's. |
| Add `IORING_SETUP_R_DISABLED`, let the call go on, and stop the thread as it returns | By reading: the stop must be pending during the call, and the kernel makes no polling thread while a signal is pending. |
| Stop the thread, and have it make a disabled ring, which we restrict and it enables | (chosen) |

A ring has been able to carry a list of allowed operations since Linux 5.10, but only if it is made disabled. We had
overlooked that, although our own keep-alive ring uses it. The list cannot name the advice, so all of
`IORING_OP_MADVISE` goes. The seccomp filter refers `io_uring_setup` to a listener in the pager. If there is no listener
or anything fails, the program gets `ENOSYS`, and never a ring without the list.

We had also ruled a listener out because a process can have only one, and the helper needs one to receive the keep-alive
ring. But it can use the same one.

The hook now sets the filter in the runtime's process before the program starts. That process still has
`CAP_SYS_ADMIN`, so the container is also spared `no_new_privs`.

## What it costs

| | without a pager | under `run` |
|---|---|---|
| `io_uring_setup` of 8 entries, median and p99 of 200 | 18 and 59 µs | 1,456 and 1,888 µs |

Twenty runs of `spillway run -- true` took 0.19 s, against 0.17 s with `--trust-io-uring`. Operations on a ring do not
involve the pager.

The hazard `guard_through_a_ring` tries four kinds of ring, in a parent and a child. With `--trust-io-uring` it reads
stale bytes on its first page; by default it passes, also under runc. Node.js 20 with `UV_USE_IO_URING=1` kept six
rings, paged out 186 MiB and gave the right digest.

## What we found on the way

- The pager could borrow any stopped thread to inject its helper, also one of the kernel's io_uring workers, which
  cannot make a system call. By reading, that needed the first thread to be slow to stop. It now passes them over.
- The injected call must not fault: the tracer would wait for a page, and whoever brings it may be waiting for the
  tracer. So its parameters are pinned, and `IORING_SETUP_NO_MMAP` is refused.
- At first the injected calls ran with the program's seccomp filter suspended, as the helper's do. By reading, a program that
  Docker denies io_uring could then have got a ring, by looking interrupted in `io_uring_setup` just as we stopped it.
  They now run under its filter.
- Our first hazard for reads and writes used a file, and got a short write in 3 runs of 36. We suspected our ptrace
  stops. With an `fdatasync` after every 2 MiB there was none in 72, so it was the dirty page cache of cgroup v1.
  The hazard now uses a pipe.
- `fio --ioengine=io_uring --iodepth=192 --bs=1M --size=256M --rw=randwrite --verify=crc32c` under 128 MiB passes with
  `--direct=1`, with a polling thread or without. Buffered, it passed once and got `ENOMEM` once, and with a polling thread it
  never finished. A profile showed that thread reading pages into a cache of 39 MiB and reclaiming them again. The pager
  takes page cache for free memory, and does not know how much of it is needed. That is not mended.

## Rings from other processes

`pidfd_getfd` could still fetch an unrestricted ring from a process outside the filter, such as one that `docker exec` had started.
The filter now refuses that call wherever it allows rings. Looking at the descriptor first and then letting the call go on
would race with the other process. Having the stopped thread make the call, and closing the result if it is a ring, would be exact, but
puts a call that can wait for another process's `exec` on the tracer's thread. Docker's default profile refuses the call too, so we built
neither. `--trust-io-uring` allows it.

## What is left

A ring that exists before the pager cannot be restricted, so `attach`, `attach_under` and `docker exec` are as before.
io_uring's own filters could mend that on kernels that have them.
