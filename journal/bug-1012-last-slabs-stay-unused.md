# Bug 1012: a coded volume's writes wait beside its donors' last slabs

Status: open. Found by: an independent check of the fix of [bug 842](bug-842-copies-blocked-the-way-back.md), which causes it.

**How it shows.** One of a 4+2 volume's six donors dies, the others have one slab free each, and there is no local disk. Writes wait, where ac820ce stores copies in those slabs.

**Cause.** Copies leave each donor its last slab. That fix stays, since without it a mere pause could stop writes for good. Nothing else has been tried.

**Test.** `device/test_recoding.py::test_writes_go_on_in_the_last_slabs_after_a_donors_death` is expected to fail.
