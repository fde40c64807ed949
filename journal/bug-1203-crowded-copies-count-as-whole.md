# Bug 1203: copies that share a rack count as whole though every rack is back

Status: open. Found by: an independent check of the core.

**How it shows.** With three copies on three racks, or 4+2 on six, one rack is away for a while and returns. `degraded_bytes` is zero, and only `makeshift_bytes` is not.
If a rack and one more host are lost before the pages have moved, a quarter to two thirds of them are gone. [The table](../docs/operating.md#protection) promises that they survive.

**Cause.** Meanwhile two members of each stripe were put in one rack. A stripe counts as exposed only if one rack's loss alone would take it, so these are
upgraded last of all, and are not degraded.

**Test.** `device/test_rack_and_host`, which is expected to fail.
