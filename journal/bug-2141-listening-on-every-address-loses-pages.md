# Bug 2141: changing `listen` to the wildcard loses every page

Status: fixed. Found by: an independent tester of the operator's tools.

**How it showed.** Both holders went from `IP:PORT` to `0.0.0.0:PORT` and restarted. Volumes reached them as before, and every read failed.

**Cause.** The folder of slabs is named by the text of `listen`, so the new agent did not look in the old one.

**Fix.** An agent also reads the folders of the same port, if either address is a wildcard and no other agent has them locked. Their slabs are torn, and are served until their volumes have moved them.

**Cost.** None.

**Test.** `test_slabs_are_found_in_the_folder_of_an_agent_that_listened_on_every_address`.
