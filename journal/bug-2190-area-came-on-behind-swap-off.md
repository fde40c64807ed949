# Bug 2190: an area could come on while `swap off` closed the server

Status: fixed. Found by: a failure in the teardown of a test of renewals.

**How it showed.** Once, just after a renewal had been killed, `cluster down` could not remove a loop device: "Device or resource busy". That this was its cause is inferred from the log. In a guest the race below is forced.

**Cause.** No kill ends `swapon`, and the area is listed only at its end, after a renewal has discarded all of it. `swap off` saw every area off, and closed the server. The area then came on. A page that was written to it in between would have been freed.

**Fix.** The process that calls `swapon` holds a lock until it exits. `swap off` waits for that, as for a renewal, before it lists the areas. It also asks whether one may come on before it looks at which are on, not after.

**Cost.** `swap off` fails if such a call lasts over 20 s.

**Test.** `test_swap_off_waits_for_an_area_that_a_killed_command_is_turning_on` in `tests/swap/test_giving_up.py`.
