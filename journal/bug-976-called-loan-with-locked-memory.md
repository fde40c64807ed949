# Bug 976: Under the swap engine, calling a loan kills a container whose pages cannot leave

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** A job locks 40 MiB under a limit of 32, a total of 128 and a loan, and runs well. `spillway reclaim` has it killed a second later, and
reports success. Without any loan the same job would have been killed at its start.

**Cause.** `Policy::judge` gives `kCannotBePaged` against the allowance with the loan already taken off. `choose_loan` also lends for memory that could never
leave.

**Fix.** A container keeps as much of its loan as the pages that cannot leave need, and 16 MiB to work in.

**Cost.** That part is late, and `spillway reclaim` says so. Nothing can make it come back in time but the kill.

**Test.** `tests/swap/test_called_loan_with_locked_memory.py`.
