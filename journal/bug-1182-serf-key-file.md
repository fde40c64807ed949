# Bug 1182: a byte order mark or a comment in `serf_auth_file` was taken for the key

Status: fixed. Found by: a lead from an independent check.

**How it shows.** Serf refuses the agent. A carriage return did no harm.

**Cause.** The key was the file's first word. Only `secret_file` was read with care.

**Fix.** Both are read in one way. A key may begin with `#`, so a file that has nothing but comments gives its first word, as before.

**Cost.** None.

**Test.** `test_the_key_file_may_come_from_any_editor` in `tests/operations/test_serf.py`.
