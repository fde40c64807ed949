# Bug 341: `spillway status` printed a container's name with its escape characters

Status: fixed. Found by: an independent tester of the operator's tools.

**Cause.** Whoever names a container could steer the operator's terminal, and so hide a row. Only `top` cleaned names.

**Fix.** `status` cleans them in the same way. `--json` escaped them already. The logs are unchanged.

**Cost.** A letter outside ASCII shows as question marks.

**Test.** `test_a_name_cannot_steer_the_terminal_of_who_asks_for_the_status` fails without the fix.
