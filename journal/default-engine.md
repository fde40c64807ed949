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

## What it costs in time

Seconds under the limit, 20% over, in three rounds in which the commits took turns. One idle machine of 32 cores, with Linux 6.18, cgroup v1 and loop devices. Every output was right.

```sh
make bench OPTIONS="duckdb matmul graph --percent 35 --seed 190127 --engine ENGINE"
```

| | DuckDB | `matmul` | `graph` |
|---|---|---|---|
| ac820ce, pager: the old default | 12.6 14.1 15.6 | 7.4 7.6 7.7 | 6.5 5.9 6.0 |
| 7bd27f6, swap: the new one | 8.0 7.7 7.5 | 13.2 13.5 13.0 | 8.6 8.9 8.9 |
| ac820ce, swap | 7.7 7.9 8.3 | 13.1 13.6 13.2 | 8.5 8.4 9.1 |
| 7bd27f6, pager | 13.4 14.5 13.5 | 7.4 7.7 7.2 | 5.5 7.2 5.9 |

So the two loops take 1.7 and 1.5 times as long, and DuckDB 0.55 times. The fixes between those commits cost nothing that these runs can show. They were not timed one by one.

## What has been run

On 223310e, `make test-package` passed, and so did the installation and five checks of `make test-kubernetes`. In an earlier run on a crowded machine, a sixth passed, and then the emulated
API server stopped answering during `programs_that_burst_and_fork_finish`. The swap server's four real-time threads probably starved it, as in [bug 380](bug-380-one-slow-processor.md). The other four checks have not run on swap.
