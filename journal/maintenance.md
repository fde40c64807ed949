# Drains, rotation and counters

Each of these already worked in its plain case. Holding them to their exact words changed them.

## What "never lowers protection" means

A drain used to accept any place down to the borrower's disk alone. It never showed `degraded_bytes`,
so its test passed; but with the other donors full it turned two copies into one, and three into two.

| floor for a drain's moves | |
|---|---|
| local disk alone | Always finishes, and silently gives up copies. |
| the stripe's own grade | A cluster of three hosts could never drain one, though a copy on disk survives just as many losses. |
| **partly local, with every spare** | Chosen. It needed a new grade, since "partly local" also covered three copies kept as two. |

Refusing to move has a danger of its own. The packaged service drains when it is stopped, with a
timeout. Stop a whole fleet at once, and every drain waits, times out, and takes all copies with it:
the old rule would have saved those pages. So a stripe that could not outlive its leaving members may
still go to the disk alone.

Following the guide's loop on four hosts showed one more thing. A borrower remembered that the host
restarted 100 ms before had refused it, found too few donors, and put a copy on disk. It now forgets
idle connections before each search.

## Removing a secret

A donor checked the secret only when a connection began, and connections last for as long as they are
pinged. So the third pass of a rotation left a thief of the old secret exactly where they were. Donors
now hang up on whoever was admitted with a secret that has gone. SIGHUP gave no sign of whether a pass
had worked, which is why there is `spillway reload`, and why the metrics carry fingerprints.

## Counters that outlive a container

The metrics had counters only for each volume. The one that matters most, lost pages, is followed at
once by SIGBUS and the end of the volume, so Prometheus would hardly ever have seen it rise. The agent
now adds every borrower's growth to totals of its own. Borrowers report when they close, and when they
lose a page; and they tell a restarted agent what the last one had counted, or each restart would look
like a burst of old losses. A container that has not spilled has no series: at the target's 60,000
containers, 3,000 of them spilling, that is a twentieth as many.

## When zero degraded bytes meant "no news"

A rolling restart that went on as soon as `degraded_bytes` was zero lost pages on a loaded machine. A donor that
restarts before the volume is ever refused is only *reconnecting*, and that did not count. Counting it closes one
of four gaps, all with the same cause: the figure said what the volume had heard, not what was so.

| gap | now |
|---|---|
| The connection is being remade. | Its slabs count as degraded. |
| The volume has not noticed: the end of the connection is still unread, or the host lost power and sent none. | A request for status has the volume ping its donors, and count only those that answer. |
| The borrower is slow to answer, and its agent shows its last figures. | All its remote pages count as degraded. |
| Its own agent has just restarted, and lists no borrowers yet. | The agent keeps their number in a file, and its successor waits up to 1 s for them. |

A status costs one ping to each donor, as the leases' renewals do every 2 s. It takes up to 0.75 s in the first second
of a donor's silence. A shorter wait would show a donor that is only short of processor time as degraded.
