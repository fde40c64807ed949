# Bug 2221: joins passed `memory.high` by up to 12 MiB

Status: fixed. Found by: a check of the promises against the policy.

**How it showed.** On cgroup v2 a container's peak could be 2 MiB past its limit for each of six joins.

**Cause.** The huge page is charged before the small ones are freed, and the kernel holds only the container's own threads to `memory.high`.

**Fix.** A join makes room first, as a fetch does and with the same code. If it cannot, the region leaves as small pages.

**Cost.** A reclaim of 2 MiB before most joins on v2.

**Test.** `swap/test_policy_rules`: `room_is_made_first`.
