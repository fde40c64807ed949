# Bug 1183: `doctor` ignored zones

Status: fixed. Found by: a lead from an independent check.

**How it shows.** It says "enough for protection 2" where all donors are in one zone, or where only this host names none.

**Cause.** It counted hosts and racks.

**Fix.** It warns of both.

**Cost.** None.

**Test.** `tests/operations/test_doctor_zones.py`.
