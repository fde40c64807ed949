# Bug 308: after a reboot, nothing was freed anywhere if one donor had no route

Status: fixed. Found by: an independent tester.

**How it showed.** The donor with the lowest address that a container had ever had was gone, and so was its route. After the container's host had rebooted, the living donors kept its slabs, and their drains never ended.

**Cause.** The host's own address, which must be the one in the record, was taken from the route to that one donor. With none, the network passed for down.

**Fix.** If that donor has no route, any other counts whose route gives the recorded address.

**Cost.** None known. If that donor's route gives another address, the host still passes for another, as [bug 57](bug-57-missed-release-message.md) says of a new address.

**Tests.** `test_slabs_are_freed_though_the_first_donor_has_no_route_any_more` fails without the fix. Two older tests took only that route away to model a network that is down; they now take all.
