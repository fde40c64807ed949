# Bug 902: The promise checker missed planted breaches

Status: fixed, but for the last column. Found by: an independent check of the promises.

| it let through | cause | fix | what is left |
|---|---|---|---|
| Reads that flip between two overlapping writes | Only revived devices' reads were compared with earlier reads. | All are. | |
| A read of 25 s after the last fault | Only times after a logged calm counted. | So does any time when every fault has ended. | A fault whose end a scenario never logs. |
| A partial reclaim that frees nothing | It was held against the donor's new offer. | It is held against what was asked. | |
| Lending after a reclaim | It was held against the most ever offered. | It is held against the offers shown since. | Reclaims that nobody has ordered. |
| `EIO` long after faults beyond the model | A promise that had lapsed never came back. | It does once a device is whole and has lost nothing. | Programs. |

**Test.** `promises/test_judge.py` has one for each row, and each fails without the fix.
