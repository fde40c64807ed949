# Bugs 2106 and 2140: an agent that cannot use its folder of slabs calls them gone

Status: fixed. Found by: two independent testers, of the core and of the operator's tools.

**How it showed.** The folder was writable by its group, a link, or locked. The agent started all the same, and its parked pages were lost, also once the folder was put right.

**Cause.** The failure was only logged. The welcome then lacked the slabs, and the volume had them deleted when they came back.

**Fix.** An agent does not start beside a folder that exists and that it cannot take. A parked slab that has a record and no place [stays listed](bug-2003-another-directory-loses-parked-slabs.md).

**Cost.** The operator must mend the folder before the agent starts.

**Test.** `test_an_agent_that_cannot_use_its_folder_of_slabs_does_not_start`.
