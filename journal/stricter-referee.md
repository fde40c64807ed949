# A referee that excuses only what the promises do

An outside review listed what the simulator let pass. Bugs 6, 10, 12, 19 and 61 had all lived there.

| it used to excuse | now |
|---|---|
| any loss of a container with a short deadline | only a read that had waited that long, and the page must read back afterwards |
| one rack's loss, once the container's disk had been troubled | never |
| a loss after a reclaim, which counted as one itself | a reclaim counts only on a donor that writes behind to a failing disk |
| a damaged copy, and 30 s more on local disk, once anybody had lied | only if a liar had slabs of a container at the time |
| memory lent to the dead by a donor with a troubled disk | only if that donor writes behind |
| parked slabs of a container whose release message was missed | never: the simulated agent sends it again, as the real one does |

It also looks at where pages are: none may ever depend on one rack of enough, and a volume that calls itself
whole may count on no slab that its donor lacks.

It still stops the clock of P3 for a frozen donor, as the fault model does. And a donor that has lied counts
as a loss until it restarts, because a volume cannot know of damage that it has not read.

The nemesis has gained firewalls that reject, connections that are reset over and over, flipped bits, brief
stalls, a hung disk under a container, lists of peers without racks, containers that start in the midst of faults, and a donor that hangs up on every
request until protection is whole without it. A loss may now come anywhere in a bout, and not mostly first.

The first 4,000 seeds found three faults, all mended. A donor was avoided for 30 s after its link had been bad,
so pages left local disk later than promised; it is now 20 s. And a page that had missed a deadline counted
as lost again whenever one of its donors stalled. And a release message whose calls were reset before its farewell
arrived renewed the dead volume's lease with each one; its Hello now releases the slabs.

Afterwards seeds 0 to 3,999 passed, and so did 10,000 fresh ones (3,000 from 700,000 and 7,000 from 800,000).
