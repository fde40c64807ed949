# Bug 2144: `doctor` passed pools that could not give the protection

Status: fixed. Found by: an independent check of the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| 4+2 on racks of 4, 1 and 1 hosts was "enough", and pages were stored as three copies. | It counted racks, and not the places in each. | A rack counts for no more than a stripe can lose, as a zone does. |
| A host whose name is not ASCII counted itself as a donor. | It compared an escaped name with a plain one. | Both are escaped. |
| With `lend = 0` on all others it said "2 of 2 can lend", and exited with 0. | It counted those that answered. | It counts those with room, and fails if there are none. |

**Cost.** `doctor` now also fails while the whole pool is full.

**Test.** `tests/operations/test_doctor_peers.py`.
