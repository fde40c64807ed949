# Bug 333: the status's `totals` showed nothing degraded while a borrower was

Status: fixed. Found by: an independent tester, from a lead of the one who checked the promises.

**How it showed.** With one of two donors dead, `status --json` gave a borrower's `degraded_bytes` as 8 MiB and that of `totals` as 0.
An operator who waited on the second before taking the next donor down could lose pages.

**Cause.** `totals` summed only counters, but was printed with every figure of a volume. Its gauges and stalls were always zero.

**Fix.** They are the sums over the borrowers of that same status.

**Cost.** None known. The format is the same.

**Test.** `test_a_hosts_totals_are_degraded_while_a_borrower_is` fails without the fix.
