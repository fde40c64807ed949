# Bug 74: a host that had been moved went on lending as its old rack

Status: fixed. Found by: an independent tester.

**How it showed.** A moved host's agent started a second before Serf, and took its rack from its file. Both copies of pages then lay
in one rack, shown as protected, and that rack's loss lost all of them.

**Cause.** A tag that contradicted the rack in use only gave a warning.

**Fix.** A rack that is remembered from an earlier boot is not lent from until Serf confirms it. While the tag contradicts the rack in
use, the host lends nothing, its volumes move away, and `needs_restart` names `rack`. The service starts after Serf's.

**Cost.** After a reboot a host lends only once its Serf agent answers. Renaming every rack at once drains every donor until it restarts.

**Tests.** `test_a_host_stops_lending_when_its_tag_names_another_rack` and
`test_a_rack_that_is_remembered_from_an_earlier_boot_is_not_lent_from` in `tests/operations/test_serf.py`; both fail on b583d3d.
