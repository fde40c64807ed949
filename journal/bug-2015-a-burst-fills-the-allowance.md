# Bug 2015: a burst used up a small allowance, and the job was killed within its total

Status: fixed where Spillway computes the allowance, and open where the owner gives it. Found by: an independent check after public reports.

**How it showed.** A job of 140 MiB was killed under a limit of 128 and an allowance of 32, with 24 MiB written to swap and still resident. Plain swap kills it too.

**Cause.** Cgroup v2 counts a slot for a resident page too, and once the allowance is full the kernel scans no anonymous page, not even a written one. Twice the overrun does not cover that.

**Fix.** `attach --total` and `spillway.total` give a sixteenth more than the whole total, from one function, so the allowance cannot fill within the total. For an owner's allowance the documents now give the rule that holds. No advice reaches a written page that is not mapped, and `memory.reclaim` meets the same check. What is left is to raise the owner's `memory.swap.max`, which was not tried: it would pass a bound that the owner has set.

**Cost.** A leak is killed later: at the limit plus that allowance, which for 20% over is 2.3 times the limit in place of 1.4. `swap_size` must cover the larger allowances. A `--borrow-limit` or `--disk-limit` still caps the allowance at twice what they hold.

**Test.** `test_allowances`: `burst_within_its_total_lives`. `burst_within_half_of_the_allowance_lives` is expected to fail.
