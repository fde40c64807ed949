# Bug 1170: the first swap server could wait for ever for a ublk device's number

Status: fixed. Found by: an independent check of the operator's tools, once.

**How it showed.** At a first start, three of four areas were served, and swap never came on.

**Cause.** Each area's thread deletes the device that `swap on` has made, and adds another. The kernel's `DEL_DEV` sleeps until the number is free. If another thread's
new device takes it before the sleeper has looked, that sleeps until the new one goes. Keeping the sleeper off its processor gave the same picture at the first try.

**Fix.** Devices are deleted with `DEL_DEV_ASYNC`, which waits for no number. For kernels without it, the threads delete and add one at a time.

**Cost.** None seen.

**What is left.** On those older kernels another program's new ublk device can still take the number. No guest has such a kernel, so that path has not been run.

**Test.** `swap/test_first_start` keeps a number taken. Without the fix, three areas are served and `swap on` fails after a minute.
