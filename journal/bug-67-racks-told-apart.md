# Bug 67: racks whose names differed only in non-ASCII letters were taken for one

Status: fixed. Found by: an independent tester.

**How it showed.** With racks named in Cyrillic or Chinese, both copies of a page lay in one rack at 0 degraded, and that rack's
loss lost pages.

**Cause.** The form of a name that is safe to log, with `?` for every other byte, also served as its identity. A name was also
cut at 128 bytes.

**Fix.** Such bytes are escaped, so different names stay different. An agent refuses a host or rack name that does not fit.

**Cost.** Names of over 128 bytes are refused. Logs show other hosts' non-ASCII names as `\xd0\xb0`.

**Test.** `test_racks_are_told_apart_in_any_script` in `tests/device/test_settings.py`; it fails on b583d3d.
