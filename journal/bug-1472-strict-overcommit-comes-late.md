# Bug 1472: under strict overcommit, swap that a program may not use gets it killed

Status: partly fixed. Found by: a program that allocates until it is refused, in a cgroup that has not opted in.

**Cause.** With `vm.overcommit_memory = 2` the kernel adds all swap to what it will promise, whoever may use it. So the program is promised more than the host has, and is killed instead of getting `ENOMEM`.

**Fix.** A host that has that setting when the agent starts only lends. If it is set later, the agent turns swap off.

**What is left.** In a guest the kernel refused that, since more was committed than the host could then promise. The program was killed.
