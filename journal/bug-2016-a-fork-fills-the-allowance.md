# Bug 2016: a child's reads used up the allowance, and the job was killed within its total

Status: fixed where Spillway computes the allowance, and open where the owner gives it. Found by: an independent check of the ways in.

**How it showed.** A service of 74 MiB, with a limit of 64 and an allowance of 48, forked a child that only read. It was killed with 37.5 MiB of its swap resident.

**Cause.** A page that comes back cannot give up its slot while another process names it.

**Fix.** As for [bug 2015](bug-2015-a-burst-fills-the-allowance.md).

**Cost.** See there.

**Test.** `test_allowances`: `forked_reader_within_its_total_lives`. `forked_reader_within_half_of_the_allowance_lives` is expected to fail.
