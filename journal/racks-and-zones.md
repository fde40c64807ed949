# Reading within the rack, and zones

## The load

The simulated containers paged at under 2% of the engines' rates. `bench/fleet.py`'s `ENGINES` gives each 123 MB/s out and 216 in, through four volumes a host.
With two copies and no regard for racks, that is 74% of the target fleet's uplinks by arithmetic.

| simulated | before: 120 hosts in 6 racks | after: 80 hosts in 5 racks |
|---|---|---|
| uplinks used | 62% | 20% |
| pages with a copy in their own rack | | all |
| pages read by a rack that is cut off | | 1,301 of 1,301 |
| fullest donor over its share | 2.18, with 3% of the pool lent | under 2, with 6% |

None of this has been run at 2,400 hosts yet. By arithmetic three copies take about 40% of the uplinks, and a code gains nothing.

## Balance

The first rule took a neighbour unless it was 1.4 times as full as the others, not counting the volume's own slabs.

- 750 volumes that started at once in one rack gave a donor there 5.4 times its share. Every volume asked two neighbours, and after two refusals a lease is unconditional.
  Putting the extra ones last made that 2.1, since neighbours were still the first to reach that third try. With those last too it is 1.3.
- A host's four primaries could gather on one small donor: 2.26 times its share. A volume's own slabs are now excused only while the pool is nearly idle.

At first a search called two neighbours more than before. A herd on few cores mostly waits for handshakes, so now one neighbour takes another donor's place.
On two cores of a busy machine, the real herd at 90% put pages on local disk in all three cases, which fails its test. Single runs:

| | over the share | seconds to fill | on local disk |
|---|---|---|---|
| no regard for racks | 1.10 | 66 | 4.8% |
| two more calls | 1.22 | 38 | 83% |
| one in another's place | 1.10 | 48 | 1.5% |

## Zones

The obvious rule puts copies in different zones. But a borrower dies with its own zone, so only the *others* need a bound: none may hold more of a stripe than it can lose.
That needs no count of zones, and lets 4+2 work with two.

Making the zone part of the rack's name was rejected: while it was being rolled out, an older borrower would have taken one rack for two.
It follows the zero byte that ends the rack's name in the welcome, where protocol 5 does not look.

## Leases

Compaction now starts when holes are 28% of the live pages, not 35%. Under the load above, leases were 1.05 to 1.11 times the need even before that.
A small overrun still costs more, since each of four volumes leases whole stripes.
