# Bug 2124: the compressed tier filled the limit, and the container was killed

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** With `compressed_tier` on Linux 6.1, a container that was sure of 264 MiB was killed on its way to 220, and no page had gone to a donor.

**Cause.** Only zswap's shrinker moves a container's pages on, and that came with 6.8. Its absence was passed over.

**Fix.** Without the shrinker zswap stays off, and a warning is logged. Refusing the setting would keep an upgraded agent from starting.

**Cost.** No tier on those kernels.

**Test.** `test_a_kernel_that_cannot_empty_the_tier_goes_without_it`.
