# Bug 08: with `proc_mem.force_override=ptrace`, every forked child lost all its cold pages

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** On Linux 6.12, booted with that setting, a child raised `SIGBUS` on its first cold page. The log said
that the child "was not found".

**Cause.** The pager knows a process by a random name in a page of its own, which it reads through `/proc/PID/mem`. That page
was `PROT_NONE`, and such a kernel does not let the file override a protection.

**Fix.** The page is readable.

**Cost.** One `mprotect` when the pager attaches. A program can read its own name, which tells it nothing of any other.

**Test.** `test_a_child_has_its_cold_pages_though_proc_mem_cannot_override_protections`, under qemu. It failed on b583d3d and
passes now.
