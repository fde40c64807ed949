# Bug 978: On cgroup v2, `run` fails inside a job of `run`

Status: open. Found by: an independent check of the swap engine's connectors.

**How it showed.** Plain use: `spillway run --memory 64M -- spillway run --memory 16M -- COMMAND`, as a paged script that uses Spillway would do. "the agent
refused: find the cgroup /sys/fs/cgroup/spillway-...: No such file or directory".

**Cause.** Under this engine the outer job always has a cgroup namespace. `request_for` in adviser/swap_engine.cc sends the path as the client sees it, and the
agent resolves it in its own mounts. By the code, an `attach` from in there can so name a stranger's cgroup on the host.

**Fix,** not tried. Send the cgroup's descriptor or its id, not its path.

**Tests.** `tests/swap/test_nested_run.py` is expected to fail.
