# Bug 31: a restarted agent reported a local loan as back while it was held

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** With a pager stopped across its agent's restart, `spillway reclaim` succeeded and the status showed
nothing lent, while the container kept the memory.

**Cause.** An agent knew of a loan only from the pager.

**Fix.** The borrower's record ([bug 5](bug-05-restarted-agent-forgets-borrowers.md)) has the most that it may hold, and
is written before each grant is sent. An absent borrower owes that much until it says otherwise or exits.

**Cost.** One small write for each change of a grant. Not measured.

**Tests.** `test_a_stopped_pagers_loan_is_still_owed_to_the_next_agent` in `pager/test_local_loans.py`, which fails on
b583d3d.
