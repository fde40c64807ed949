# Bug 1272: `swap off` kills a unit that has a `MemoryLimit=` and no total

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A service with `MemoryLimit=24M`, the older name, holds 40 MiB under `spillway attach`. `systemctl stop spillway` kills it, against W12.

**Cause.** With no total, `raise_unit` sets `MemoryMax=infinity`. systemd obeys `MemoryLimit=` whenever none of the newer properties has a value, so it writes 24M.

**Fix.** A unit with no total is given the largest number as its limit, [by the name that is in force](bug-1277-reload-undoes-an-update-on-v1.md).

**Cost.** `systemctl show` prints that number in place of `infinity`.

**Test.** `tests/package/test_older_property.py`.
