# Bug 963: Stopping the service leaves a paged unit with `MemoryHigh=` standing still

Status: fixed. Found by: an independent check of the operator's tools.

**How it shows.** A unit with `MemoryMax=32M` and `MemoryHigh=30M` uses 64 MiB under the swap engine. `systemctl stop spillway` succeeds. The job then
has 64 MiB resident, a `memory.high` of 30 and no swap; in one run it did not answer for two minutes, when the trial ended.

**Cause.** `release_all` lifts `memory.high`, but `tell_systemd_of_raised_limits` sets only `MemoryMax=`. That very call makes systemd write all of
the unit's memory settings again.

**Fix.** The same call sets `MemoryHigh=infinity`, if the unit has one.

**Test.** `tests/package/test_stop_with_memory_high.py`.
