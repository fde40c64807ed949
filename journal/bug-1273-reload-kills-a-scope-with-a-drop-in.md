# Bug 1273: after a stop, a reload kills a transient unit whose limit is in a drop-in

Status: fixed. Found by: an independent check of the operator's tools, as what is left of [bug 1210](bug-1210-reload-kills-an-edited-unit.md).

**How it shows.** `/etc/systemd/system/batch-.scope.d/limits.conf` limits every scope `batch-*`. One is paged, Spillway is stopped, and the next reload of systemd kills it.

**Cause.** A transient unit is taken to have no files of its owner's, so `raise_unit` skips `keep_through_reloads`. A reload reads `limits.conf` after `50-MemoryMax.conf`.

**Fix.** A transient unit gets the copy that is read last too, if a drop-in of its owner's would win.

**Cost.** As for other units: that copy outranks what the owner writes before Spillway is started again.

**Test.** `tests/package/test_transient_drop_in.py`.
