# Bug 319: sealed read-only memory is not paged

Status: ended by [the pager's removal](removing-the-pager.md), and not fixed. Until then: open. Found by: an independent tester.

**Now:** no unwritable private memory is paged, sealed or not. See [refusing calls](refusing-calls.md).

**How it shows.** A program makes more than its limit read-only, seals it with `mseal`, and reads it. It stands still for 20 s and is killed. The message now names sealed memory among the causes. Sealed memory that is writable is paged.

**Cause.** `UFFDIO_MOVE` takes pages only from a writable mapping, so the pager makes others writable for a moment. A seal forbids that.

## Why no fix is possible

Every other way to take a page out of such a mapping was tried on one, as root, on Linux 7.3:

| call | result |
|---|---|
| `mprotect` | `EPERM` |
| `MADV_DONTNEED`, `MADV_DONTNEED_LOCKED`, `MADV_FREE`, `MADV_GUARD_INSTALL` | `EPERM` |
| `mremap` with `MREMAP_DONTUNMAP`; `mmap` with `MAP_FIXED` | `EPERM` |
| `UFFDIO_MOVE` into another read-only mapping | `EINVAL` |
| `MADV_PAGEOUT` | Succeeds, and without swap the page stays. |

That is what a seal is for. The filter could refuse `mseal` with `ENOSYS`, as kernels before 6.10 do. That would take a protection from every program that seals a few pages, for the sake of one that seals more than its limit. No fix is left to try.

**Test.** `test_sealed_read_only_memory_is_paged` in `tests/pager/test_own_limits.py` is expected to fail.
