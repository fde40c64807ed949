# Bug 225: crashes in a large folder took a GiB of the host, and got the container killed

Status: fixed. Found by: an independent tester. The fix of bug 157 made it.

**How it showed.** 24 children crashed in a folder with 60,000 other files. The pager grew to between 575 and 1,136 MiB, which counted against the container's total.

**Cause.** The search for each core kept a list of the whole folder, and matched the names afterwards.

**Fix.** It matches as it reads, and keeps only the 1,024 newest matches.

**Cost.** A core with more matching files than that newer than itself is not found. It then keeps its warning, and the log says so.

**Test.** `test_a_large_folder_takes_little_memory` in `tests/pager/test_core_folders.py`. Without the fix, one crash takes 100 MiB and it fails.
