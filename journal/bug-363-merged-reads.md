# Bug 363: A lost page fails the reads that were merged with it

Status: partly fixed. Found by: reading the code. The fix below has been narrowed: devices [merge again while every page has a spare copy](large-requests.md).

**How it showed.** In a small area whose holes a memfd had filled, its owner got `SIGBUS` for a neighbour's loss.

**Cause.** A request fails as a whole, and the kernel does not ask again. For shared memory it reads the slots around a fault's, whoever owns them.

**Fix.** All devices are made with `nomerges = 2`, so that each page has a request of its own. For Linux 7.3, the server also keeps
`vm.page-cluster` at 0 while any page is lost or out of reach.

**Cost.** Meanwhile every fault on the host reads one page. And more requests always take more time. A memfd of 40 MiB was filled and checked under a limit of 16, in a guest of one
processor at a fixed speed, alternately. Real hosts were not timed; there a queue of 128 single pages may cost more.

| | merged, s | not merged, s |
|---|---|---|
| 6.12, ublk | 14.5, 12.0 | 12.8, 13.5 |
| the same, with 2 ms of delay to the donors | 15.4, 13.8 | 14.2, 14.0 |
| 6.1, NBD | 15.8, 13.8 | 25.0, 25.7 |

On the development machine's 7.3 and its loop devices, two runs each way showed no cost beyond a busy machine's noise. That misled: on a quiet machine, [`matmul` takes half as long again](cost-of-the-fixes.md#the-swap-engine-since-ac820ce).

| other option | why not |
|---|---|
| Answer only the part before the lost page | The loop transport does. The pages behind it still fail, and NBD has no short answer. |
| `nomerges` only after a loss | Too late. And the kernel freezes the queue to change it, so one waiting write would hold up every read. |
| One page to a request, by its size | On 7.3 the parts of a split bio still share one status. |
| `vm.page-cluster` at 0 always | Tried on 7.3, twice each way. Renewing the areas under a memfd of 300 MiB took 15 and 18 s in place of 4, so bug 444 gets worse. And `MADV_WILLNEED` does not heed the setting. |

**What is left.** Linux 7.3 joins neighbours in one bio above the block layer, and the test still fails there with `nomerges`. A device has one status for that bio, so no server can fix it.
Failing it loses the neighbours, and answering it makes up bytes for the lost page. So there these stay exposed: reads that were sent before the server knew, and read-ahead by advice.
A device that 0.1.0 has made merges until the swap is next turned off.

**A later attempt: have the kernel ask again, page by page.** A driver can only fail all that is left of a request. But `dm-multipath` keeps each bio that fails, and sends it again when its path is reinstated.
This was tried in a guest with Linux 6.12 and ublk, on `file_disk`, with the fourth of eight merged pages lost:

1. A scratch build failed a request of several pages with `EIO`, and one of a single page with `ENODATA`, which multipath does not retry.
2. Over the device went the table `multipath 3 queue_if_no_path queue_mode bio 0 1 1 round-robin 0 1 1 DEVICE 1`.
3. Once the path had failed, `nomerges` was set to 2, and the path was reinstated by a message.

| | `read_neighbours` |
|---|---|
| The device alone | `...XXXXX` |
| Beneath multipath | `...X....` |

So it can be done there, and merging stays on until a read fails. It ran once, with direct reads and not with swap, and was not timed. It is not in the product, and the bug stays open:

- Swap would lie on a second device, which the server, its standby, recovery, the sweep and `doctor` would all have to know. Until the server reinstates the path, every request of that area waits.
- NBD turns every error into `EIO`, so a lost page would be retried for ever.
- Where the kernel joins neighbours in one bio, as 7.3 does, it gains nothing.

**Tests.** `lost_pages_spare_their_neighbours` in `tests/swap/safe_pages.sh`, and `neighbours_are_spared_before_the_loss_is_known`, which is expected to fail on 7.3.
