# Remote memory, not remote disks

Donors still write through by default. `unsaved_limit` and `disk_copy` are [the two other ways](../docs/volume.md#unsaved-pages).
