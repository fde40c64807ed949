# A host that runs out of memory

**The problem.** To free a page the server must send it, and the network needs memory. Incoming packets may drain the kernel's
reserve further than even a real-time thread may. Every reclaimer then waits in the device's queue, and none reaches the OOM killer.

All trials ran in guests of 384 MiB with two processors, on Linux 6.12 and ublk unless said, with three donors outside. The machine
was overloaded, so times mean little. Most rows are one run. At first about 115 MiB was available, and in the last table 48.

## The first watchdog

| option | |
|---|---|
| Kill when requests stop moving | It would kill for silent donors. Not built. |
| Compare free memory with the watermarks | It must imitate zones, boosts and the kernel's other reserves. Not built. |
| **An ordinary thread asks for a page, with no I/O** | Chosen. It drops page cache if there is any, and so fails only when memory has really gone. |
| Kill by sysrq's `f` | That needs an idle worker of the kernel's, which takes memory to make. Not tried. |
| **Kill through descriptors that are open already** | Chosen. They are renewed whenever a quarter of the available memory has gone. |

Four containers that together exceed the host, and 40 unread sockets of 2 MiB with `tcp_mem` lifted:

| trial | result |
|---|---|
| No flood, no watchdog, 512 MiB | Finished. |
| No watchdog, 512 and 384 MiB | No progress for a minute, until stopped. |
| The watchdog, by `oom_score` alone | No hang, but all four jobs were killed: each kill fed the flood. |
| The same, with a small bystander | The kernel then killed the agent and the bystander too. |
| A cgroup's sockets count against its processes | The flood's owner was killed, with all four jobs. The bystander's bytes were right. |
| The same, with 48 MiB available | No hang. On loop the bystander lived. On ublk the kernel killed it, and on 7.3 the test's shell. On NBD the watchdog did, after killing the flood's owner had freed nothing. |

A killed process keeps its sockets until it exits, and it cannot exit while it waits for the device. Sockets are also counted only
when the victims are renewed, so the first kill under a sudden flood is usually of the largest job.

**The test was changed twice.** It first demanded that one of the four jobs live, and then that an ordinary bystander do. Neither can be
promised under a flood that is larger than the host, as the kernel's own killer does not count sockets. Now the flood is five times as
large, its owner must be killed, and the bystander, which must have every byte right, has an `oom_score_adj` of -1000. In the other scenes it has none.
The jobs also got a least size: two lending guests with 24 MiB available had jobs smaller than the bystander, which both killed first.

## Sockets at `tcp_mem`

A flood that stops at the usual limit leaves memory free, but starves the server's connections. A job of 48 MiB under a limit of 16:

| trial | result |
|---|---|
| No reserve | Unfinished after 70 s. |
| `SO_RESERVE_MEM` at each connect | 15 to 30 pages in a second. Connections are made at the first page-out, when the limit has been reached. |
| Sockets that are made and reserved in advance | Finished in 57 s, with over 200 pages in a second. |

## Its results

| scene | result |
|---|---|
| A flood takes all memory: ublk and NBD on 6.12, ublk on 7.3 | Its owner is killed. Right bytes. |
| A shortage, and a flood within `tcp_mem` | One kill by the watchdog. Right bytes. |
| No network for 12 s, with 22 MiB available | No kill. |
| A program that may not swap eats all memory | It alone is killed, by the kernel. That was so without the watchdog too. |
| Two guests that lend to each other run short together | One and two kills by the watchdog, and right bytes (115 MiB available). |
| **The same with 31 MiB available** | No deadlock, but **failed:** four kills in a row freed too little, and one was of the bystander. Scores count swapped and shared pages, which a kill does not free. Another run ended with an assertion in qemu's user network. |
| **The same with 90 MiB available** | **Hung** after three kills, for 150 s until stopped. The test is marked as failing. |
| **Linux 6.1 with cgroup v1,** a shortage and a flood within `tcp_mem` | **Failed, 3 of 3.** Twice unfinished after 170 and 240 s. Once all that could be killed was, and the kernel panicked. |

On 6.1 the host stalled with 32 MiB free and nothing being written, and once before the flood had begun. The likely cause, not
confirmed: a container that fits has a swappiness of 1 and all others 0, so the kernel thrashes the page cache, from which the watchdog's
thread gets its page. Next to try: give containers their full swappiness while the host is short. The test for it is marked as failing, and runs only with `--runxfail`.

The two hung guests were mostly idle, and were not rereading files. The likely cause, not confirmed: neither lends while it is short and
neither has a disk, so page-outs have no room and all who reclaim stay in the device's queue, while a kill has left enough free for the
watchdog's one page. Next to try: also kill while threads have been in global reclaim for seconds and no page-out has ended.

Two changes rest on reasoning alone, and no trial isolates them: the server loads all its code at the start, and the agent's threads,
but for the adviser's, have `PR_SET_IO_FLUSHER`. The reserve on v1, which needs `memory.kmem.tcp.limit_in_bytes` written, is granted, but its gain was not measured.

## It did not beat the flood

In the first run of all the guests on a quiet machine, two of the four floods that take all memory ended in "Kernel panic: System is
deadlocked on memory": 6.12 on the loop transport, and 7.3 on ublk. That is the OOM killer finding nobody left to kill. Why the earlier kills
did not free enough was not looked into. That became bug 376.

## The second watchdog (bugs 375 to 377)

A real-time monitor in the guests printed the kernel's counters each second, and the threads' stacks. Page-cache thrashing, the guess above for 6.1, was not the cause:
no file was being reread. These were seen instead.

| seen | change |
|---|---|
| Behind slow links the server's heap grew by 25 MiB. On 6.1 it grew by 8 in the shortage, and then 20 MiB of writes stood still for 35 s. | An area's writes in flight are limited by what is available. So 40 MiB of heap is now set aside, not 48. |
| The watchdog killed nobody in most of those 35 s, probably because its thread got a page now and then. That thread also reclaimed in vain, with no I/O. | It asks for no page. It goes by what is available, by stalled allocations, and by pages moved. |
| Up to 29 of 29 MiB of programs' pages were being written, which no kill frees. | Page-outs that stand still fail: at once after a kill, and else after 4 s. |
| An area's thread waited in `expand_files` for a grace period of RCU, while others spun. | The table of descriptors is enlarged before there are threads. |
| Every kill fed the flood, and cgroup v1 does not count sockets. | Sockets are found in `/proc/PID/net`, and a flood's owner is killed without waiting. |

With the gate and the new rules alone, the v1 scene and the flood on 7.3 ended with only the flood's owner dead, one run each. No trial isolates either.

| wrong on the way | |
|---|---|
| A survey of victims without real-time priority | It got no memory for 15 s, and all four jobs were killed from the old list. It is real-time while the host is short. |
| Queued bytes are a socket's memory | 2.8 MiB were queued in sockets that held 32. Each process now gets its share of the kernel's total. |
| A flood may be killed whenever the host is exhausted | It died where nobody lacked memory. An allocation must have stalled too. |
| The largest process is the right victim | In a small host it leads a bystander by a megabyte. Now the youngest of the largest dies, and its cgroup's use caps its size. |

**What is left.** A flood that begins when the host is already exhausted starves the survey. In about half of the runs one or two jobs died first, and on 6.1 its
owner was once found only after 22 s. These guests have a reserve of 2 MiB; a large host was not tried.
