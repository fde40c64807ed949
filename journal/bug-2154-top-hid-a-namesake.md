# Bug 2154: `top --cluster` left out a host with the same name as this one

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** Of four hosts, "3 of 3 hosts answer" and "0 B lost", while the fourth had lost 16 MiB.

**Cause.** It told its own host among the peers by name alone.

**Fix.** Two that answer are one host only if their `listen` is the same too. Namesakes that both listen on all addresses are still taken for one.

**Cost.** None.

**Test.** `test_a_host_with_the_same_name_as_this_one_counts_too` in `tests/operations/test_top.py`.
