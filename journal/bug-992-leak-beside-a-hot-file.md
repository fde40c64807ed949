# Bug 992: with a full pool and a hot mapped file, a leak hangs the host

Status: open. Found by: an independent check of the watchdog. The last release has it too.

**How it shows.** On a host of 512 MiB, a bystander reads a mapped file of 32 MiB at random, and a job leaks until its pool and the host are full. Nobody is killed
within a minute, or within 150 s, and a `sleep 5` takes 20 s or never ends. That breaks W9. Without the reader, or with swap off, the leak is killed within 10 s.

**Cause.** The file keeps `MemAvailable` at 25 MiB, above 1/32 of the host, so the watchdog never calls it exhausted. Yet nothing is reclaimed: `pgsteal` and `allocstall`
stand still while `pswpout` creeps up. Presumably the reclaimers wait for the device, and never get to the file.

**Suggested fix.** Call it a drought when page-outs stand still, nothing is reclaimed and free memory is at the watermark, whatever is available, and with no new stall.

**Test.** `swap/test_leak_beside_hot_file.py`.
