# Bug 2121: after `swap off`, annotated pods were refused for good

Status: fixed. Found by: an independent check of the ways in.

**How it showed.** Each annotated container got "this node's swap is off", at every retry, until the agent restarted or somebody used `run`. The manual says that such a pod turns swap on.

**Cause.** The plugin refused on the mark alone, and spoke to the agent only of containers that had started.

**Fix.** When swap is all that a container lacks, the plugin asks the agent for it, by a new message on the control socket. It does so on its own thread, since the runtime waits only 2 s.

**Cost.** The first attempt is still refused, so the pod starts at the kubelet's next. An agent of an earlier release refuses the message, and the plugin logs that.

**Tests.** `NriPlugin.AsksForSwapOnlyForAContainerThatLacksNothingElse`, and `tests/swap/test_plugin.py`.
