# Known issues that a rule or a refusal could close

## The problem

A model's review of 651906b3 offered a rule or a refusal for most known issues that lose data or answer wrongly. Our test for each was whether it stops an ordinary program. One that only makes a program slower, or stops a rare one, was taken.

## Taken

| Issue | Rule | Who pays |
|---|---|---|
| [WA7](bugs/WA7-unseen-tracer-runs-on-our-threads.md) | Check every function that the library imports. A patched libc remains. | Programs that replace one go through the kernel. |
| [PG13](bugs/PG13-undecoded-lock-lies-at-the-old-end.md) | Refuse a lock that cannot be decoded, while the size is out of date. | 32-bit ARM programs must call again. |
| [FE3](bugs/FE3-directory-in-between-takes-time-back.md) | Remember inherited times. The review's rule, to fix the expiry at the deletion, would have undone two earlier fixes. | Nobody |
| [N4](bugs/N4-read-lease-outlives-a-write.md) | The package sets `fs.leases-enable=0`. | Clients of Samba and NFS cache less. |
| Silent loss of anchors or `O_DIRECT`; btrfs and ZFS | [`status` names the node.](trusting-the-machine.md#missing-safeguards-in-status) | Nobody |

## Not taken

| Issue | Rule | Why not |
|---|---|---|
| EX7, D70, PG7, RQ3, DI8, BX2, and the splice | Refuse to mount without tracing and the read gate, unless given `--weak` | It stops every user's own mount, `stripeline demo` without root, and every mount in a container. All would add the flag and keep the bugs, so no answer would change. The manual no longer says that the defaults are safe there. |
| D91, MP2, FD4, US1 | Only one node at a time may dirty a mapped file | Two nodes that store to one `numpy.memmap` would take turns. It is also no small rule: it needs a new kind of lease, which should wait for one table of leases. |
| KE2 | Make writable mappings opt-in, by directory | It stops SQLite in WAL mode, `numpy.memmap` and linkers. |
| EX3 | Fail an `fsync` that cannot leave evidence | It stops the checkpoint of a four-server cluster that has lost a server and its metadata service, which must go on. |
| PG8, and D70 under `io_uring` | None. Move them to the semantics. | They stay in the known issues, where a test shows each. Moving them would change no answer. |
| The failure domain defaults to the host | Have `format` demand a choice | It stops every set-up script that follows the manual. `format` already says whether a rack can be lost. |
| `--buffered` buffers nothing before Linux 6.18 | Fail the mount | The fallback is slower and safe. The failure would keep nodes from mounting at boot. |

RQ11 and EX17 belong with the [rules for requeued jobs](requeued-jobs.md), and EX4 with [write buffering](write-buffer.md).
