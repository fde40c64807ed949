# Bug 902: The promise checker missed planted breaches

Status: fixed. Found by: an independent check of the promises.

| it let through | cause | fix |
|---|---|---|
| Reads that flip between two overlapping writes | Only revived devices' reads were compared with earlier reads. | All are. |
| A read of 25 s after the last fault | Only times after a logged calm counted. | So does any time when every fault has ended, and a device's last sweep even beside a fault that never ends. |
| A partial reclaim that frees nothing | It was held against the donor's new offer. | It is held against what was asked. |
| Lending after a reclaim | It was held against the most ever offered. | It is held against the offers shown since, also after a reclaim that nobody has ordered. |
| `EIO` or `SIGBUS` long after faults beyond the model | A promise that had lapsed never came back. | It does once the volume is whole and has lost nothing. |
| A page lost to a reclaim and one loss, or to a reclaim on a slow disk | Such a reclaim counted as a loss, and any loss ended F9. | No reclaim does, and F9 lasts as long as F2. |
| Under 1 MiB that is kept for the dead | Sizes were rounded down. | They are not. |
| A hung program, as a breach of F5 | It broke only B7. | It breaks both. |

F9's own check was that `dropped_bytes` stays zero, but no reclaim counts there any more. The scenario `last_copies` now weighs what the holders keep.

**Test.** `promises/test_judge.py` has one for each row, and each fails without the fix. The first five kinds were also planted in 26 real records, 58 times in all.
One plant passed, rightly: it lowered a figure that was already shown as overdue.
