# Following Serf

The list of peers only says whom to ask. That makes its two errors very unequal: a dead host on it
costs a probe, and a live host missing from it can send a container's pages to disk. Every choice
below follows from that.

## How to hear from Serf

| option | why not |
|---|---|
| Event handlers that rewrite `peers` and send SIGHUP | Needs a script in Serf's own configuration, and misses what happens while either side is down. |
| Run `serf members` on a timer | A process for each poll, and a choice between late news and wasted work. |
| **Serf's RPC: subscribe, and fetch the whole list after any event** | Chosen. |

Events are only a reason to look. Serf drops them for a slow reader, so a list built from them would
drift; a whole list can't. It is also fetched every 10 s, which is how a frozen Serf is noticed. The
protocol is MessagePack, which the JSON library that we already had can read.

## Four ways to empty the list

Taking Serf's living members at face value is the obvious design. Walking through "Serf is down" found
four ways in which it hands running volumes an empty list:

1. The Spillway agent restarts while Serf is down. So the list is kept in a file.
2. Serf restarts, and answers before it has rejoined. So an answer with one member removes nobody.
3. Serf dies on the other hosts first, and the last one standing reports them all as failed. So failed
   members stay.
4. Another host's Serf restarts, and loses the tags that were set over RPC. So a member without tags
   stays for an hour, and its agent sets them again.

A fifth is left to the operator: Debian's unit stops Serf with SIGINT, which is a *leave*, and a leave
is the one thing that we believe. The guide has `skip_leave_on_interrupt` for that.

## Wrong guesses

`cluster up --serf` first used Serf's `local` profile, which sounded right for loopback. Five hosts
then took 18 s to know each other, in the one run that we made; probably gossip, which that profile
repeats less, had missed somebody, who waited for the full exchange. With the default profile five
hosts take 1.9 to 2.1 s (six runs), 12 take 6.5 and 7.1 s, and 30 take 7.0 s.

An error from Serf's `tags` call does not mean that it failed. When 100 hosts started together, every
agent logged that Serf was down: the call had timed out waiting for its own gossip, with the tags
already set. The agent now looks at the tags before it believes the error.

## DNS at 10,000 hosts

One answer holds about 4,090 A records or 2,340 AAAA, and none has a rack. Without racks a volume's first copy is in its own rack only by chance, and most reads cross the uplinks.

| option | |
|---|---|
| A name for each rack | Gives racks for nothing, but 10,000 hosts that look up 250 names every 30 s make 83,000 queries a second, and Kubernetes needs a Service for each rack. |
| Agents pass lists to each other | A second Serf. |
| **A few names, and each agent calls each host once for its rack** | Chosen. Nothing to set up. A handshake already says the rack. |

The calls go in the order of the bits that an address shares with the host's own: 256 in the first 7 s, and then four a second, so 10,000 take 41 minutes.
Nothing is saved, since the neighbours are known again seconds after a restart. News of a neighbour is passed to borrowers after 1 s, and other news after a minute.

A real agent listed 10,000 addresses from five names in a hosts file, four of them alive. No real name server was used, and Serf has not been run beyond 100 hosts.
