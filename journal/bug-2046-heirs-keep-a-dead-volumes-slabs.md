# Bug 2046: heirs kept a dead volume's slabs for good

Status: fixed. Found by: an independent check of volumes and donors.

**How it showed.** A volume was killed in a large repair while its own agent was away. A minute after the agent's return, heirs still held 288 to 352 MiB.

**Cause.** Every lease tells the donor which agent to ask about a silent volume, but an heir's did not. It learnt that only with its order to fetch, and most heirs wait for their turn. The agent had never heard of them either.

**Fix.** An heir's lease names the agent too. That costs one small message for each copy.

**Test.** `device/test_death_in_a_repair`.
