# Bug 976: Under the swap engine, calling a loan kills a container whose pages cannot leave

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** A job locks 40 MiB under a limit of 32, a total of 128 and a loan, and runs well. `spillway reclaim` has it killed a second later, and
reports success. Without any loan the same job would have been killed at its start.

**Cause.** `Policy::judge` gives `kCannotBePaged` against the allowance with the loan already taken off. `choose_loan` also lends for memory that could never
leave.

**Fix,** not tried. Judge against the limit plus `record_.loan`, which is what it still holds, and let the loan be overdue.

**Tests.** `tests/swap/test_called_loan_with_locked_memory.py` is expected to fail.
