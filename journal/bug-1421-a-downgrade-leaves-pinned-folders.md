# Bug 1421: after a downgrade, a volume's folder on local disk cannot be removed

Status: open. Found by: an independent check that passed one volume back and forth between two versions.

**How it shows.** This version revives a volume and pins its folder, and 2642cefe then revives it again. Every page reads back. But when the volume ends, its files on local disk stay.

**Cause.** The earlier program does not know the append-only attribute, so its deletions fail. This version cannot tell that it is about to be replaced by an earlier one.

**What to do.** Run `chattr -a DIRECTORY/volumes/*/` after the downgrade.

**Test.** None in the project, which builds no earlier version.
