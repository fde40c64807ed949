# Bug 12: one crash just after a reclaim lost pages that had been on the reclaiming donor's disk

Status: fixed. Found by: an outside review of b583d3d.

**Cause.** A volume released a recalled slab as soon as another holder had confirmed its copy, and repaired
later. The release deleted the donor's saved copy too, so for some seconds there was only one.

**Fix.** A volume releases only slabs without pages. It answers every other recall with *keep*, and marks
the slab *spare* where it used to release it. The donor parks a spare slab at once, and the volume releases
it when the repair has emptied it. Until the slab is parked the volume moves its pages flat out, since the
donor may have no working disk. Such a donor drops spare slabs first at its deadline, and does not count
them in `dropped_bytes`. A recalled slab counts as degraded.

The donor's log used to say that it may have dropped the last copy, which it cannot know. It now says what
it does know, and where to look.

**Cost.** Every reclaim of slabs in use now takes the donor's disk. Without one it takes until the pages
have moved, or the whole 1.6 s, where a round trip used to do. One more flag on the wire.

**Tests.** `LastCopy.IsNotMadeByAReclaim` and `LastCopy.IsNotMadeByAReclaimThatCannotPark`.

**Runs.** The new tests failed on b583d3d. The review's case held 13 times of 14. The other run found 7 of 96 MiB
"unreadable", which there includes not read within 30 s in all, and kept no logs. The machine's disk was
saturated at the time. In 11 more runs just afterwards, with a minute for each read, every byte was right, and
two took over 30 s in all. So that was probably the time limit, but it is not proved.
