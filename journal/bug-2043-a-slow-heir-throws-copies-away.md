# Bug 2043: a slow heir's copies are thrown away, over and over

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** 384 MiB, which need 19 s of the heir's disk, took about 60 s, and 69 of 72 copies failed.

**Cause.** An heir runs eight fetches side by side, and the volume gives them all up if none ends in 2, 4 and then 8 s, however steadily bytes arrive.

**To try.** Let the heir, which sees the bytes, say when it is stuck, and end one fetch before the next takes its share.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.
