# Donors that refuse, and donors that hang up

## A refusal is not proof of death

A refused connection is how a killed agent shows, and reads whose every holder refused used to fail
at once. But a firewall rule with `REJECT` gives the same answer, so a few seconds of a bad rule on
the borrower's host meant SIGBUS for a program whose pages were all safe.

| a read with only refusing holders | |
|---|---|
| fails at once | turns a passing fault into a dead job |
| waits as for silence, 10 minutes | a real loss takes 10 minutes to show |
| waits 5 s, each read | whoever reads a lost range page by page waits 5 s a page |
| waits until 5 s after the refusal began | nothing is left of it for a program that was idle then |
| **waits until 5 s after the first such read** | chosen |

Repair still starts at once, and the slabs count again if a later welcome lists them. A donor that
has restarted says so in its welcome, and costs no grace. A rejection that outlasts the grace still
fails reads: the volume has no way to tell, so that is a setting.

## A tight loop after an upgrade

A lease gained a field and the version stayed the same. Older donors welcomed the volume, answered
its ping, and hung up on its lease. The answered ping reset the back-off, so the volume called again
at once, for ever, and logged nothing. In the simulated world that was some 10,000 calls a second.

Now five calls in a row that each end within a second count against the donor: it is logged, passed
over for 30 s, and backed off from. Fewer than five are still retried at once, since one reset must
not stall a read. A test pins a fingerprint of the layouts, the handshake and the signatures to the
version number. It would not notice two fields of one size changing places.
