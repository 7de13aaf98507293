# TLS

*TLS has since been replaced: see [encryption.md](encryption.md). This is the record of the earlier design.*

**The problem.** The handshake proves the key, but what follows is in the clear, and whoever can change packets can
take the connection over. Some sites need better. Most have a private fabric, and should pay nothing.

**No certificates.** Only the last of these was built.

- *A certificate authority.* Certificates for hundreds of nodes expire, and guests would need some too.
- *A signing key derived from the cluster key.* Guests do not have the key, so they would need a second scheme.
- *TLS with a pre-shared key* fits best, but rustls has no external pre-shared keys.
- *Any server key, and the existing proof over the session's exporter* (RFC 9266). It serves daemons and guests
  alike, and a man in the middle gets two sessions whose proofs do not fit each other. A test plays that man.

**The switch is in the key file**, not in a flag. That file is already copied to every node, and its credential
already reaches every link and every guest, so nothing else had to learn of TLS and no command can forget it. There
is no negotiation to downgrade. The two ends first exchange ten bytes in the clear, which costs a round trip for each
connection, and lets a mismatch be named instead of looking like noise.

**Writes.** rustls accepts bytes that the socket has not yet taken, and sends them at the next write or flush. The
outbox never flushes, and its length is how a stuck peer is noticed. So an adapter reports bytes as written only once
they have left, and the path without TLS is unchanged: one branch when a connection opens.

**Measured.** `bench checkpoint` through the library: 16 ranks, 2 GiB, 12 servers at 8+2 over loopback with their
data in memory; AES-256-GCM on a Xeon with VAES. Each run had a new cluster, and they alternated in this order. CPU is
user and system time of the client and all daemons. **The machine was very busy** (load about 250 on 32 cores), so the
bandwidths show mostly what share of it a run got. Trust the CPU columns.

| TLS | write, MiB/s | CPU-s/GiB | read, MiB/s | CPU-s/GiB |
|---|---|---|---|---|
| off | 520 | 3.70 | 614 | 2.94 |
| on | 472 | 4.52 | 618 | 3.87 |
| off | 528 | 3.74 | 454 | 3.09 |
| on | 346 | 4.70 | 385 | 3.85 |
| off | 367 | 3.59 | 524 | 3.15 |
| on | 300 | 5.20 | 360 | 4.69 |

By the medians TLS adds 1.0 CPU-s to each GiB written (27%) and 0.8 to each GiB read (25%), about half of it at the
client. Six more pairs on a slightly earlier build, at loads of 130 to 180, gave 1.1 and 0.7. Where processors are the
limit, expect a fifth less bandwidth. Where links or disks are, expect little change, but that was not measured.

**Known limits.** Each connection keeps a 32 KiB read buffer, since rustls would otherwise read 4 KiB at a time: by
arithmetic, 27 MiB on a server with 870 clients. The simulator runs without TLS, whose randomness it cannot seed.
rustls now deprecates ring, its backend here, for having no post-quantum key exchange. The alternative, aws-lc, is a
large C build that would be linked into every preloaded program; changing over touches only `tls.rs`.
