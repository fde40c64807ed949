# Bug 192: a few seconds of misrouted calls lost every page, though no donor had failed

Status: fixed. Found by: an independent tester.

**Cause.** Calls to the holders reached other donors, whose welcomes listed none of the slabs. The volume took them for gone, and later released the real ones.

**Fix.** A welcome that names another host, and lists none of the volume's slabs, fails the call. The donor counts as silent: its pages are repaired, and readers of last copies wait.

**Cost.** If all of a page's holders are replaced by hosts with new names at the old addresses, its reader waits, where it used to fail.

**Test.** `Mismatch.OtherDonorsThatAnswerInTheHoldersPlacesCostNoPage`. It failed without the fix. The tester's case held, once.
