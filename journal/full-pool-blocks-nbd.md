# In a full pool, NBD reads and trims waited behind writes

A connection was not read while it had 8 MiB unanswered. With no room anywhere its writes never end, so the reads
behind them in the socket waited for good, and so did the trims that would have made room.

To reach them, the payloads in front must be kept or refused.

| option | |
|---|---|
| Refuse writes past 8 MiB | Breaks every copy that waits for room today. |
| Keep them all | No bound on memory. |
| Keep them on disk | The disk is at its limit too. |
| Keep 256 MiB for all clients, and refuse the rest after 5 s without room | Chosen first, on the guess that no stock client has so much in flight. That was [bug 346](bug-346-full-device-refused-writes.md). |
| **Keep 256 MiB for all clients, and stop reading at the next write** | No write fails. What is behind that write still waits. |

A trim also waited as a whole for any earlier request that shared a page with it, so a trim of the whole device could not
end one waiting write. It now frees the other pages at once, and each further page when its last earlier user ends.

Left as it is: a read of a page waits for an earlier write of that page, and 8 MiB of such reads still stop a connection.
