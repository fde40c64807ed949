# Removing the userfaultfd pager

Its last commit is **2642cefe**. That has its source (`src/pager`), its tests (`tests/pager`) and its manual (`docs/pager.md`, `shared-memory.md`, `pager-known-issues.md`,
and the `limits.md` of the time). Its entries stay in this journal, and the files and tests that they name are in that commit.

**The problem.** It could give wrong bytes in silence in seven ways (bugs 98, 1251, 77, 170, 78, 28 and 30), and two rounds of attempts had only narrowed them. Each comes from
following a process's memory from outside while the process changes it, which the kernel's swap has no need to do. [Making swap the default](default-engine.md) had left all seven one setting away.

| option | for | against |
|---|---|---|
| Keep it, off by default | Loops ran in 1/1.5 to 1/1.7 of swap's time. It paged where swap is forbidden, with a key and a protection for each container. | The seven stay. It was 31,133 lines of source and 1,006 of 2,004 black-box tests, and needed Linux 6.18. |
| [Refuse more calls](refusing-calls.md) | That had ended some other ways. | What was left are races, or calls that ordinary programs need. |
| **Remove it** | One engine, and no known wrong byte. | Users lose the first row. Speed on loops becomes a matter of what is read ahead and paged out under swap. |

Its 56 open bugs are [ended by removal](bugs.md#ended-by-removal). None was fixed.

## What went with it

The choice of an engine, the agent's launcher, a borrower's own stalls, loans and pod labels, the direct readers, and the tools that replayed traces.
The rest was found by linking an unoptimised build with `--gc-sections`, and listing the functions that the program no longer had: some sixty, for ptrace, `/proc` and cgroups.
The report of `run` keeps all its keys.

That search found three things that were not the pager's alone:

- `SpillwayContainerStalled` read a metric that only pagers set, so under swap it could never fire. It now reads `spillway_container_waiting`.
- [Bug 1340](bug-1340-kill-notice-needs-a-new-kernel.md): a helper that was written for the pager's kernels failed on Debian's own.
- [Bug 325](bug-325-a-late-child-stays-immune.md) was listed as the pager's, but the adviser's guard uses the same shield. It stays open.

## Settings that name it

| what an agent could do with `engine = "userfaultfd"` | |
|---|---|
| Take it for `"swap"` | It would take over the swap of a host whose operator chose the pager, perhaps because swap is forbidden there. |
| Start, and only lend | The upgrade would seem to have worked, until the first container was refused. |
| **Refuse to start** | The operator learns at once. But an upgrade that goes host by host, unattended, would drain each donor and never start it again, until running pagers had nowhere to page. |

So the package runs `spillway agent --check` before it restarts a running agent, and fails if the settings would be refused. The DaemonSet already went back to the last version that started.

The settings that did nothing, or were other names for one, are refused in the same way: `write_behind`, `overtime_seconds`, `disk_copy`, `disk_board` and `unsaved_floor`.

## A pager that is running at the upgrade

It needs donors that speak its protocol, and an agent that sends it terms and frees its slabs when it dies. This was tried with a build of 2642cefe, on six modelled hosts with Linux 6.18.
A program rewrote and checked 256 MiB under a limit of 64, without a pause. Each agent in turn was stopped, was refused for its `engine`, and was started from the new build without that line.
The job's own host had no agent for 3 s. Then the fullest donor was killed and its disk wiped, and after the repair the next fullest too.

| protection | agents were | the job ended | rounds checked | first repair, s | slabs free after, s |
|---|---|---|---|---|---|
| 2, and a local loan of 32 MiB | killed | by `SIGKILL` to the pager | 8 | 0.5 | 0.06 |
| 2 | drained | by itself, with status 0 | 13 | 1.7 | 0.03 |
| 2 | drained | by `SIGKILL` | 14 | 0.5 | 0.08 |
| 3 | killed | by `SIGKILL` | 10 | 2.0 | 0.11 |
| 2+1 | drained | by itself, with status 0 | 12 | 2.8 | 0.03 |

All five were run again at 26af34f1, whose agents speak protocol 6, with repairs of 0.6 to 2.2 s and slabs free within 0.13 s.
Every check passed, and no agent dropped the pager. It gives its local loan back when its agent goes, and the new one ignores its wishes for another. To hang up on that message,
as on any other that is unexpected, would have left it without new peers and secrets. `operations/test_upgrade_from_the_pager` replays what such a pager says, so that no old build is needed.

**What it loses.** If it is killed together with its watchdog, no agent kills its container, whose threads then wait at their first cold page. That was not tried.
