# Bug 2261: pages of a removed cgroup were read ahead at the agent's charge

Status: bounded, but not ended. Found by: an independent check of the fix of [bug 2031](bug-2031-read-ahead-charges-files-to-the-agent.md).

**How it showed.** A container scanned a tmpfs file that an earlier one had left in swap. The agent was charged for 64 MiB, which could not leave. A process whose inner cgroup was removed had 161 MiB resident under a limit of 80.

**Cause.** If a slot's cgroup has been removed, the kernel charges the page to whoever asks for it. Nothing shows a slot's cgroup beforehand, and a thread cannot be in another memory cgroup than its process.

**Fix.** Once a container faults on a page that is charged to the agent, nothing more is fetched for it while it has pages in swap. What was fetched until then stays the agent's: 1 MiB and none in those two cases, and at most what is fetched ahead of each scan.

**Cost.** Such a container has only the kernel's read-ahead.

**Test.** `swap/test_policy_rules`: `fetching_ends_once_it_has_charged_the_agent`.
