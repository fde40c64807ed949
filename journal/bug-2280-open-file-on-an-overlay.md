# Bug 2280: a file that was open through an overlay was given up

Status: fixed. Found by: an independent check of the fix of [bug 2233](bug-2233-open-file-behind-a-chroot.md).

**How it showed.** The overlay's upper layer was a tmpfs. `swap off --force-if-unused` gave up the pages of a file there that a living process had open.

**Cause.** Only a file whose own file system was a tmpfs was examined.

**Fix.** Open files of overlays are examined too. A mapping of one is of the file beneath it.

**Cost.** One mapping for each. `attach` still searches no overlay for files that are not open.

**Test.** `a_file_on_an_overlay_is_in_use` in `tests/swap/giving_up.sh`.
