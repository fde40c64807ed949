# Bug 1186: on crowded cores, `make test-kubernetes` fails at its programs that burst and fork

Status: open. Found by: `make test-kubernetes`, in two runs of two. Both shared four cores with other guests.

**How it shows.** In `programs_that_burst_and_fork_finish`, the pod has not ended after five minutes, and the API server stops answering in time.

**Cause.** The emulated processors are too slow, as in [bug 380](bug-380-one-slow-processor.md). The two pods page some 2.7 GiB, at about 7 MiB a second, on four processors
that also run three donors and the control plane. Nothing is stuck: with 0.1.0, once paging had begun, pages moved in each of the samples, which were some 20 s apart. The check gives each pod 300 s.

| one run each, with four cores for the guest | both pods take, s | |
|---|---|---|
| with the later fixes | 405 | The whole of `make test-kubernetes` passed, in 2,160 s. |
| 0.1.0 with `engine = "swap"`, and no other paged pod | about 400 | 149 s and 240 s, and their starts. Other work shared the cores at times. |
| with the later fixes, likewise | 238 | 74 s and 148 s, and their starts. As many pages moved, and the cores were shared at times too. |

So the fixes since 0.1.0 are not shown to slow it, and a pod that takes 240 s has little to spare on crowded cores. No fix was tried beyond those for bugs 380 and [932](bug-932-slow-takeover.md).

**Test.** That check, which CI does not run. It has no expected failure: one was written, which gave a busy node 900 s, and was taken out again when a second reader found it weaker.
