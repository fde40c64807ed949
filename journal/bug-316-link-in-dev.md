# Bug 316: a link in a container's `/dev` led the pager to a folder of the host's

Status: fixed. Found by: an independent tester.

**How it showed.** `/dev/vfio/devices` was a link to an absolute path. The pager listed the host's folder of that name, and the container learned whether it was empty from whether its shared memory was paged.

**Cause.** The search for devices that pin pages went through `/proc/PID/root`, where a link is followed from the pager's root.

**Fix.** The folder is opened with `RESOLVE_IN_ROOT`.

**Cost.** None known.

**Test.** `test_a_link_in_a_containers_dev_leads_to_no_folder_of_the_hosts` fails without the fix.
