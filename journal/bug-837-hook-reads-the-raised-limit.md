# Bug 837: beside `attach_under`, the hook showed a program eight times its total

Status: fixed. Found by: an independent check of containers.

**How it showed.** A container with a limit of 96 MiB read 768, and a sound `spillway.total` was refused.

**Cause.** The adviser had it before the hook ran, and had raised `memory.max`. The hook and the check of the total read that file.

**Fix.** Both ask `owners_limit_of`, which goes by the container's record. **Cost:** none known.

**Test.** `hook_goes_by_the_owners_limit` in `tests/swap/owners_limits.sh`.
