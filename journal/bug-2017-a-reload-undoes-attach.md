# Bug 2017: `systemctl daemon-reload` undoes `attach`

Status: open, and no fix has been tried. Found by: an independent check of the ways in.

**How it shows.** A service with a limit of 64 MiB and no swap of its own was attached with a total of 128, and used 72. After a reload of systemd it was OOM-killed as it read its pages back.

**Cause.** `attach` writes the allowance once, into the cgroup, and systemd writes the unit's own value over it. The label does not record the allowance, so the agent cannot put it back.

**To try.** Set it through systemd, as a runtime property, and keep it in the label.

**Test.** `package/test_neighbours`, which is expected to fail.
