# Bug 2182: the metrics port told strangers the names of pods, the peers and part of each secret's hash

Status: fixed for pods; open for the rest. Found by: a review of the code.

**How it showed.** On Kubernetes the port is open to every pod that can reach a node, so one tenant could read another's namespaces, pods and containers in `/metrics` and `/status`.

**Cause.** The port asks nobody who they are, and served all that it knew.

**Fix.** A pod's container goes by its cgroup's name there, unless `metrics_show_pods` is set. Every series keeps its name, so the alerts and the dashboard work on.

**Cost.** Queries that use the labels `namespace`, `pod` or `container` need that setting.

**What is left.** Prometheus discovers hosts by `/targets`, and `top --cluster` does too. The alert for a secret that is not shared compares fingerprints across hosts, and any value that allows that also lets a guess be tested.
Sixteen bits tell nothing of a random secret. Hiding either needs a port that authenticates, which would end every scrape that works today.

**Test.** `tests/swap/test_upgrade.py`, which has a pod.
