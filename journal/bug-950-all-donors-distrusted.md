# Bug 950: after a moment of flipped bits, no donor was used for 20 s

Status: fixed. Found by: an independent check of the core.

**How it showed.** The borrower's own link garbled answers for 2 s. With no room on local disk, writes waited for 18 s after it had healed.

**Cause.** A bad signature or greeting was taken for the donor's fault.

**Fix.** It is held against the donor for 8 s, as garbled pages are. The same was tried for a donor that hangs up on five calls running, and undone: one that really refuses requests was then called too often.

**Cost.** A donor that breaks the protocol is tried again sooner.

**Test.** `BadLink.ToEveryDonorHoldsUpNoWriteFor10SecondsOnceItHasHealed`. It fails without the fix.
