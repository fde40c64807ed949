# Bug 811: A secret that was commented out stayed valid

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** A rotation ended with `#OLD` in the file. `reload` succeeded, and a host that knew only the old secret presented `#OLD` and was lent memory.

**Cause.** Every word of 16 characters was a secret.

**Fix.** A word that begins with `#` makes the rest of its line a comment. A byte order mark is skipped.

**Cost.** A real secret that begins with `#` has to be rotated before the upgrade.

**Test.** `test_a_secret_that_is_commented_out_is_none` fails without the fix.
