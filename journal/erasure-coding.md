# The erasure code, checksums, and dealing chunks

Every byte is encoded once and verified at least twice, and the reference checkpoint leaves each client core about a
second for every GiB. The aim was several GiB/s a core.

## A library, not a kernel of our own

The plan expected to write a k+2 kernel on `std::arch`, because no crate was both proven and current. We tried
`rusty_erasure` 0.4.3 first, and read its x86 code. It picks GFNI, AVX2 or SSSE3 (or NEON, or scalar) at run time, has no
AVX-512 path, and its parity matched ISA-L 2.30 for ten codes from 1+2 to 16+16 (`crates/layout/tests/isal-parity.txt`).
It is young, so its version is pinned, and the golden vectors would catch a change of bytes.

`cargo run --release -p stripeline-layout --example speed`, on one core of a shared Xeon with GFNI, in GiB/s of payload.
Encoding takes its input from a 256 MiB pool; the other three work on one record, which stays in cache up to 1 MiB.

| code | unit | write | encode | verify | scatter | rebuild one fragment |
|---|---|---|---|---|---|---|
| 8+2 | 4 KiB | 1 MiB | 5.5 | 55 | 22 | 36 |
| 8+2 | 16 KiB | 1 MiB | 5.5 | 57 | 22 | 34 |
| 8+2 | 64 KiB | 1 MiB | 5.5 | 57 | 22 | 34 |
| 8+2 | 4 KiB | 4 MiB | 5.2 | 27 | 12 | 23 |
| 8+2 | 4 KiB | 47,008 B | 5.1 | 51 | 31 | 28 |
| 8+2 | 4 KiB | 100 B | 0.14 | 0.76 | 0.69 | 0.13 |
| 8+3 | 4 KiB | 1 MiB | 4.8 | 57 | 22 | 34 |
| 4+2 | 4 KiB | 1 MiB | 5.3 | 57 | 21 | 32 |
| 1+2 | 4 KiB | 1 MiB | 3.2 | 58 | 22 | 13 |

Rebuilding does the arithmetic of one parity column at 36 GiB/s, so most of encoding is fetching the caller's bytes from
memory. A wider kernel could win little, and we wrote none. The unit makes no difference to the coding, so a small one,
which makes small writes cheap, costs nothing here. A 100-byte write takes 0.7 microseconds, tables included, so the
tables are built for each call and nothing is cached.

`encode` needs no `unsafe` to avoid zeroing its output: one `BytesMut` is split by capacity, and blocks are appended.
Only the parity block about to be computed is zeroed, in cache.

## The matrix

Up to m = 2 it is ISA-L's Vandermonde matrix (P and Q), under which 1+2 is three plain copies. That matrix is singular
for some wider codes, so from m = 3 it is Cauchy.

## Checksums

CRC-32C for each 4 KiB block, XORed with a mask made of the record's salt, the seat and the block's number. A CRC is
linear, so this detects just what seeding the register would, and it lets us call `crc-fast`'s one-shot function.

## Dealing chunks to groups

A shuffle for each run would cost O(G) for each lookup, or a cache. We draw a start and a stride prime to G from the seed
and the run, which is a permutation with no table. It is a small family, but what matters is that writers in different
runs are independent, and the random start alone gives that. With 512 slabs of exactly two runs over 64 groups, round
robin puts all 512 ranks on one group; a test holds us to 32 at most, against a mean of 8.
