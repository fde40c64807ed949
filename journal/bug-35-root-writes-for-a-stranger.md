# Bug 35: root wrote where a container or a local user told it to

Status: fixed. Found by: an outside review of b583d3d.

**How it showed.** The pager appended to a termination log that was mounted with `rro`, or that belonged to root with mode 644.
`cluster up` wrote through symlinks in a folder that another user had made first.

**Cause.** Only the option `ro` was looked for; and any existing folder was taken as it was.

**Fix.** The log must be writable by everyone, as the kubelet's is, and mounted with neither option. `cluster up` and
`cluster down` refuse a folder that another user owns or can write in, or one that lies behind a name which another user put in
a public place.

**Cost.** A termination log of any other mode gets no message; the container's stderr still does.

**Tests.** `test_a_dead_pager_is_reported_only_in_a_file_that_the_container_may_write` in `tests/pager/test_pods.py`, whose
file now has the kubelet's mode, and `test_cluster_up_writes_into_no_folder_that_they_control`. The new cases fail on b583d3d.
