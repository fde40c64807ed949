# Making swap the default engine

**The problem.** The pager could give wrong bytes in silence in seven ways, and its design cannot end them. No check has got a wrong byte out of the swap engine. So swap is
the default, though it has open hangs and kills, and is slower on loops.

A plain change of the default would have harmed hosts that were safe:

| who | would have | now |
|---|---|---|
| A host that only lends | Turned swap on, and closed it to every cgroup | Unless its settings ask for more, swap comes with the first container. |
| `cluster up` or an agent without privileges | Failed to start | It lends, and refuses containers with the reason. |
| A host with swap of its own | Taken that from its other programs, at an upgrade | It refuses containers until `engine` is named. |
| A node of Kubernetes | Lost its kubelet at the next restart | [Bug 827](bug-827-kubelet-beside-swap.md) |
| A new `run` beside an older agent | Taken that agent for one with swap | The default is in the agent's settings, and not in the message. |

**Not chosen.** Falling back to the pager on such hosts would have kept wrong bytes under default settings. So would writing the old value into existing settings files.
A warning in place of the refusal would have let other programs be killed for want of their swap.

**Cost.** Every agent that may do so locks its memory, and has the adviser's threads. A host's first container waits while swap is turned on.

**Tests.** `swap/test_default_engine.py`. `make demo`, `make test-package` and `make test-kubernetes` name no engine, but for their checks of the pager.
