# Secure by default

**The problem.** Without TLS, which was off by default, only the handshake was authenticated. A user of a daemon's machine
could bind its port (on IPv6, or while it restarted), relay a key holder's handshake to a real daemon, and keep the connection.
That made the user root of the file system. TLS closed this, but cost a quarter more CPU ([tls.md](tls.md)).

**The rule**, set before measuring: encrypt everything if that adds less than a tenth to a checkpoint's CPU. If not, authenticate
everything, encrypt names and control traffic, and leave encryption of file data as an option.

## The cipher

CPU-seconds for a GiB, in one pass over a 128 KiB buffer that stays in cache, on an EPYC with VAES and AVX-512.

| | ring 0.17.14 | aws-lc-rs 1.20 |
|---|---|---|
| AES-128-GCM | 0.115 | 0.052 |
| AES-256-GCM | 0.129 | 0.059 |
| GMAC (AES-256-GCM with the bytes as associated data) | 0.707 | 0.043 |

BLAKE3 took 0.132, and a copy 0.013. We took aws-lc-rs. It built with a C compiler alone, in under a minute, and it can encrypt
from one buffer into another, which a sender needs because a fragment may be sent again.

## The handshake

- *Keep rustls, and take keys from its exporter.* Audited, but the simulator cannot seed it, so a second mode would have stayed.
- *Derive keys from the old handshake's nonces.* The least code, but a protocol of our own, and a stolen key would open recordings.
- *Noise NNpsk0, by `snow`.* **Chosen.** A published and analysed pattern, with forward secrecy, one round trip and a random source
  that we supply. A false hello is refused before any public-key arithmetic. The library has had no formal audit.

So there is one code path, and the simulator runs it. A hundred seeds took 69 CPU-seconds before and 82 after, on a busy machine.

## The whole system

20 servers, 16 mounts and 64 ranks on one virtual machine of 32 cores; 6 GiB in 1 MiB calls at 8+2, on disk, with no caps. The figures
are the daemons' CPU-seconds for each GiB: the median and range of five runs, taken in turn. Compare within a sitting.

| sitting | | write | cold read | write in 8 KiB calls |
|---|---|---|---|---|
| 1 | no protection (`bee9bf8`) | 6.57 (5.81-6.80) | 6.13 (5.65-6.32) | 259 |
| | its TLS | 8.75 (8.17-9.49) | 7.39 (6.77-7.77) | 264 |
| | no protection, plus the arithmetic of GMAC alone | 6.74 (6.25-7.11) | 6.28 (5.91-6.62) | 254 |
| | everything encrypted (as in `ed49f71`) | 7.57 (7.13-8.34) | 6.69 (6.24-7.70) | 253 |
| 2 | no protection (`bee9bf8`) | 6.13 (5.90-6.64) | 5.55 (5.25-5.73) | 246 |
| | **the default: file data authenticated** | 6.91 (6.30-6.94) | 5.95 (5.74-6.42) | 252 |
| | `encrypt-data` | 7.08 (6.99-7.43) | 6.46 (6.39-7.10) | 259 |

The second sitting put the new transport alone on `bee9bf8`. Another, with other changes of that day in the new build, gave 5.90, 6.64
and 7.23 for writes, and 5.50, 6.13 and 6.62 for reads. Bandwidths were within one another's ranges.

Encrypting everything adds 15% to a write, so by the rule it is the option. **The default is not free either:** 13% by the medians,
and 4 to 13% run against run. It saves only 0.2 to 0.6 CPU-s/GiB over encryption. A site that has CPU to spare should encrypt.

## Wrong guesses

From the cipher's speed we expected encryption to add 0.15 CPU-s/GiB, and built and committed it as the only mode (`ed49f71`). It added 1.0.
In a profile on a busy machine, decryption ran at 0.2 CPU-s/GiB and encryption at 0.3, not at 0.06. We suspect cold memory and shared
cores, but did not confirm it.

The arithmetic of GMAC alone added 0.2, and the real default adds about 0.4 to 0.8. We have not found the rest. The probe took one tag for
each part and changed no framing; the real code takes one for each 32 KiB, and writes at most about 520 KiB at a time. Look there first.

## The default changed

New keys now encrypt file data. In the table above that costs 0.2 CPU-s/GiB on a write and 0.5 on a read over authentication alone, which is
too little to justify a default that shows every byte to whoever can listen. Nothing was measured again. A key file says what it said
before, so existing clusters do not change.
