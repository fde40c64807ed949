# Bug 1203: copies that share a rack count as whole though every rack is back

Status: partly fixed. Found by: an independent check of the core.

**How it shows.** With three copies on three racks, or 4+2 on six, one rack is away for a while and returns. `degraded_bytes` is zero, and only `makeshift_bytes` is not.
If a rack and one more host are lost before the pages have moved, a quarter to two thirds of them are gone. [The table](../docs/operating.md#protection) promises that they survive.

**Cause.** Meanwhile two members of each stripe were put in one rack. A stripe counts as exposed only if one rack's loss alone would take it, so these are
upgraded last of all, and are not degraded.

**Fix.** A stripe that one rack's loss would leave no spare counts as degraded, unless the cluster has too few racks or the last search found no room in enough of them. It moves as before.

**Cost.** After a rack's return, `degraded_bytes` is above zero for as long as the pages take to move: 8 s, or what `repair_rate` allows.

**What is left.** A running volume finds the rack within about 2 s, and until then shows zero. To count such stripes while the rack is away would close that gap.
But a volume whose third rack is dead, drained or full would then never be whole, against F2, and a critical alert would stand for good. That was not tried.

**Test.** `device/test_rack_and_host` fails without the fix. Its case of a volume that has not found the rack is expected to fail.
