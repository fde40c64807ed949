# Bug 978: On cgroup v2, `run` fails inside a job of `run`

Status: fixed. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use: `spillway run --memory 64M -- spillway run --memory 16M -- COMMAND`, as a paged script that uses Spillway would do. "the agent
refused: find the cgroup /sys/fs/cgroup/spillway-...: No such file or directory".

**Cause.** Under this engine the outer job always has a cgroup namespace. `request_for` in adviser/swap_engine.cc sends the path as the client sees it, and the
agent resolves it in its own mounts. By the code, an `attach` from in there can so name a stranger's cgroup on the host.

**Fix.** `run`, `attach` and the hook send the cgroup's id with its path. If the agent finds another cgroup at that path, or none, it searches for the id (`Cgroup::find`).

**Cost.** A new field in two control messages, which either side may lack, and for such a request one walk of the host's cgroups.

**Test.** `tests/swap/test_nested_run.py`.
