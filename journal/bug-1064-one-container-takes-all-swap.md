# Bug 1064: one container can take all of the host's swap, and its neighbours wait

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** With `swap_size = "64M"`, a container with no total fills it. Another that needs a few MiB then waits, against X4. The default size is much larger.

**Cause.** Slots go to whoever asks first. Donors share fairly among volumes, but a host's containers share those.

**A failed attempt.** To keep the last eighth from a container that has most of the swap. A job that was alone on its host, and fitted, then waited for good; without the rule it went on.
The rule cannot wait for a neighbour to come either. A slot is freed only by bringing its page back, which would take its owner past its limit. So one of the two has to wait.

**Test.** `no_container_takes_all_of_the_swap` in `swap/test_known_gaps`, an expected failure.
