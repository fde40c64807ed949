# Bug 2143: `cluster down` left the hosts behind a missing one running

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** With the folder of `host1` deleted, it exited with 0, and `host2` and `host3` ran on.

**Cause.** Hosts were found by counting up from zero until a folder was missing.

**Fix.** The cluster's folder is listed. Agents whose own folder has gone are found by their command lines, as they were when the whole cluster's had. Only processes whose name begins with `spillway` are looked at, since reading a paged program's command line can wait for its donors.

**Cost.** One pass over `/proc`.

**Test.** `test_hosts_are_stopped_though_some_of_their_folders_were_deleted` in `tests/operations/test_deleted_cluster.py`.
