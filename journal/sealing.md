# Sealing pages and signing frames

## The cipher

The first version sealed with OpenSSL's AES-GCM. At 1.4 µs a page, that was some 40% of a page-out
and most of a bulk page-in. OpenSSL 3.0 has no code for the wide AES instructions, and looks up
parameters by name on every call. It is also slow to start, which the first page-out paid for.

One 4 KiB page with a fresh nonce and its tag, in a loop, best of five, with Debian 12's libraries on
a Xeon with VAES:

| AES-128 | OpenSSL 3.0 | libgcrypt 1.10 |
|---|---|---|
| GCM | 0.96 µs | 0.72 |
| OCB (RFC 7253) | 0.69 | **0.31** |

OCB gives the same guarantee as long as a nonce never repeats, which the write number sees to. Three
runs of each in turn, 1 GiB with two copies on loopback:

| | OpenSSL GCM | libgcrypt OCB |
|---|---|---|
| page-out, third pass | 1.18, 0.94, 1.22 GB/s | 1.49, 1.47, 1.39 |
| page-in | 2.6, 1.6, 2.6 | 4.3, 4.3, 4.0 |
| page-in by one blocking reader | 1.4, 1.2, 1.4 | 1.9, 1.8, 1.8 |
| first acknowledgement | 4.6, 5.7, 6.6 ms | 2.6, 1.6, 2.2 |

Everything else then moved to libgcrypt as well, so that there is one library. The cost is that OCB
is not a FIPS mode. Processors without VAES were not measured.

The tag is cut to 96 bits and kept in the page table, so a sealed page is exactly 4 KiB: slabs, direct
I/O and parity need no other size, and a donor never sees a tag.

## Frames

| signing | |
|---|---|
| header and body, AES-CMAC | 0.13 µs |
| header and body, HMAC-SHA-256 keyed afresh | 0.54 |
| a 4 KiB payload too, AES-CMAC | 3.8 |

Payloads are left unsigned. Signing them would cost ten times the seal, at both ends, and the donor
could no longer receive straight into the slab, since it would have to check first. All it would add
is that a copy altered in flight is noticed when written rather than when read. TLS was not tried,
for the same reasons.

## Payloads' tags

Payloads got a Poly1305-AES tag with [bug 19](bug-19-bits-flipped-in-flight.md). Under the swap engine it was the top cost of
large transfers: a quarter of the server's thread, and about half of a donor's. For 128 KiB in the cache, best of 200, on an EPYC with AVX-512:

| | µs | |
|---|---|---|
| libgcrypt's Poly1305 | 34.9 | 1.10 has no vector code for it on x86-64. |
| GMAC | 20.1 | A new protocol, and far too slow under qemu. |
| OCB's hash of associated data | 14.2 | A new protocol. |
| **OpenSSL's Poly1305** | **11.8** | The same bytes. |
| CRC-64 | 2.8 | Anybody on the path could spoil every copy unnoticed. |

We first called it through `EVP_MAC`. The shared library added 3.3 MiB to each process, which now and then took a pager past its promised
size, and the swap server locked all of it. Dropping its pages after the start won back only half. So the one routine is linked from
`libcrypto.a`. That is not a public interface: another OpenSSL may fail to link, and its fixes need a rebuild. A unit test holds the
result against libgcrypt's. Look again when Debian's libgcrypt has vector code for it.
