# Bug 2146: a comment in the operator's key file became the key

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** Two files with the same comment above different secrets gave the same `operator_key`. It worked, so nobody would have noticed that the key could be guessed.

**Cause.** `forget --key` took the first line as it was, though the other files of secrets may have comments.

**Fix.** It passes over blank lines and those that begin with `#`. The rest of the line still counts as it is, spaces too, so that every other key stays the same.

**Cost.** Whoever has such a file gets another key, and must give it to the agents.

**Test.** `test_a_comment_in_the_key_file_is_no_part_of_the_key` in `tests/operations/test_forget.py`.
