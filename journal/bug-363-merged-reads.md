# Bug 363: A lost page fails the reads that were merged with it

Status: partly fixed. Found by: reading the code.

**How it showed.** In a small area whose holes a memfd had filled, its owner got `SIGBUS` for a neighbour's loss.

**Cause.** A request fails as a whole, and the kernel does not ask again. For shared memory it reads the slots around a fault's, whoever owns them.

**Fix.** The server keeps `vm.page-cluster` at 0 while any page is lost or out of reach.

**Cost.** Meanwhile every fault on the host reads one page.

| other option | why not |
|---|---|
| Answer only the part before the lost page | The loop transport does. The pages behind it still fail, and NBD has no short answer. |
| `nomerges` | Linux 7.3 joins neighbours in one bio above the block layer. And the kernel freezes the queue to change it, so one waiting write would hold up every read. |
| One page to a request, always | On 7.3 the parts of a split bio still share one status. |

**What is left.** Reads that were sent before the server knew; two faults on neighbouring slots at the same moment; and read-ahead by advice, which can fail more pages of the process that has lost some.

**Test.** `lost_pages_spare_their_neighbours` in `tests/swap/safe_pages.sh`. `neighbours_are_spared_before_the_loss_is_known` is expected to fail.
