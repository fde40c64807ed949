# Bug 2151: after a restart with another `socket`, a host paged no job

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** `run` was told to stop "that cluster", which was the host itself, and `status` said nothing.

**Cause.** The swap's owner was known only by the path of its socket.

**Fix.** A machine is one real host. If nobody listens at the old socket, the new one counts as a changed setting: an unused swap is made anew, and for one in use `status` and the refusal name `socket` and the remedy.

**Cost.** Containers that were paged already go on without the agent until the socket is put back.

**Test.** `the_swap_follows_the_agents_socket` in `tests/swap/ways_in.sh`.
