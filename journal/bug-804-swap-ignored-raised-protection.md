# Bug 804: A job was admitted with three copies, and got two

Status: fixed. Found by: an independent check of the operator's tools.

**How it showed.** After `protection` was raised and the agent restarted, a job with `--protection 3` lost pages with two donors. `doctor` found nothing wrong.

**Cause.** The areas' volumes outlive the agent and keep their protection, but admission went by the agent's settings.

**Fix.** The server records the protection that its areas really have, and admission and `doctor` go by that. Every other setting was gone through too:

| settings | |
|---|---|
| the two limits, `repair_after_seconds`, `repair_rate`, names, peers, secrets | The running areas take them. |
| `protection`, `slab`, the modelled links, and those of the engine | An agent that finds the swap unused makes it anew. Otherwise its log, `reload`, `status` and `doctor` name them, and say to run `swap off`. |
| `socket` | Containers are refused, with the same remedy. |

**Cost.** A container that comes just after the agent has started waits for its `swap on`.

**Test.** `protection_is_what_is_in_force` in `tests/swap/changed_settings.sh`.
