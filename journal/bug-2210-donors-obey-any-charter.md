# Bug 2210: whoever has the secret can make a donor call any address, and hold unsaved pages

Status: fixed. Found by: reading.

**How it shows.** A borrower writes its own charters. One could name any address as a slab's holder or as its agent, and the donor called there.
One could also ask for [the holders' custody](peers.md), which no volume does: the donor then acknowledged writes from memory without limit, and its reclaims could be late.

**Fix.** A donor calls only the addresses in its present list of peers, from the settings, DNS or Serf. To ask whose a slab is, it may also call the IP address that the volume called from.
A copy from an unknown source fails at once, and the volume moves the pages itself.
Charters and orders with the holders' custody are refused. `DonorOptions::accepts_holders_custody` turns it on for the simulated tests.

**Cost.** Where donors do not list each other, repairs go through the borrower. A borrower's agent that is no peer, and that listens on another address than its volumes call from, is not asked.

**Tests.** The last three of `tests/storm/test_peer_copies.py`. They replace two that used the holders' custody on real agents; `tests/unit/leaving_test.cc` and `tests/leaving` still test it.
