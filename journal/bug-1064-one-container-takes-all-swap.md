# Bug 1064: one container can take all of the host's swap, and its neighbours wait

Status: open. Found by: [a reading of the promises](weakened-promises.md).

**How it shows.** With `swap_size = "64M"`, a container with no total fills it. Another that needs a few MiB then waits, against X4. The default size is much larger.

**Cause.** Slots go to whoever asks first. Donors share fairly among volumes, but a host's containers share those.

**Test.** `no_container_takes_all_of_the_swap` in `swap/test_known_gaps`, an expected failure.
