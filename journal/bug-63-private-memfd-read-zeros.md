# Bug 63: a private mapping of a sparse memfd or tmpfs file read zeros where the file has data

Status: fixed. Found by: an independent tester.

**Cause.** The pager registers new memory together with the holes beside it, so a mapping that is made in one just then is
registered too. A fault on a hole of the file then came to the pager, which filled zeros ahead. In a private mapping those
hide the file's pages.

**Fix.** Before every copy of zeros, the pager asks the kernel whether the place is anonymous memory. If it is a registered mapping
of a file, nothing is copied: the mapping is unregistered, with the process stopped, and the kernel serves the fault.

**Cost.** One more ioctl for each copy of zeros. Not measured.

**Tests.** `test_a_private_mapping_of_a_sparse_memfd_shows_the_file`, which read zeros with the old code.
