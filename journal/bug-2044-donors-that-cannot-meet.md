# Bug 2044: if donors cannot call each other, the borrower's own repair has to wait

Status: open, and no fix has been tried. Found by: an independent check of volumes and donors.

**How it shows.** A repair of 64 MiB in 256 stripes took 50 to 69 s, not 5.

**Cause.** All stripes are frozen at once, and fetch sixteen at a time. Each turn must time out before the `Mover` may have its stripes.

**To try.** When a source proves unreachable, end all refills that wait for it. Freeze a stripe only when its turn comes.

**Test.** `device/test_repair_at_the_limits`, which is expected to fail.
