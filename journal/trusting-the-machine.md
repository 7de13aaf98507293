# What a node may assume about its machine

## The problem

Three shortcuts rest on what a node believes about its hardware, and a model's review of 651906b3 found each belief too generous. A fourth finding was that a node could lose a safeguard with nothing but a line in its log.

| Shortcut | It needs | The old check | What passed wrongly |
|---|---|---|---|
| [One sync](one-sync.md) for a large write | Data reaches the medium before the file's length | ext4's mount options | [An external journal](bugs/GA1-external-journal-is-trusted.md) |
| Writing a block beside synced ones | A power cut tears 4 KiB at most | `stx_dio_offset_align` | It is the logical sector, and 0 before Linux 6.1 |
| Answering from a cache with no round trip | The clock counts every pause | CPUID's hypervisor bit | `qemu -cpu host,-hypervisor` |

## Journals

ext4's options do not say where its journal is. The superblock does, but the daemons' units may open no device. `/proc/fs/jbd2` does too: an internal journal is listed as `sda1-8`. We demand that entry, so a kernel that names it otherwise costs a sync, and no data.

XFS is still trusted with an external log, because it flushes the data device before it writes to such a log. That is from memory of `xlog_write_iclog`, and was not tested.

## Sectors

The unit that tears is `queue/physical_block_size` in sysfs.

| option | verdict |
|---|---|
| Refuse every file on such a disk, as the old check did | Not built. A node that an earlier release had accepted could no longer open its data, and all nodes of a site would stop at once. |
| Only warn | Not built. The manual says that such disks are refused. |
| Refuse a new node, and have `status` name an old one | Kept. |

The logical check stays for every file, because direct I/O could not work there at all. Only the node's own directory is checked for a refusal. A folder that links to another disk gets the warning.
Some drives that report 16 KiB, as NVMe drives with a large indirection unit may, write that much atomically and are refused needlessly. Nothing in sysfs before Linux 6.11 tells them apart.

No loop device has physical sectors that differ from its logical ones, so the test covers the figure in sysfs with a bind mount.

## Hypervisors

| option | verdict |
|---|---|
| Trust no clock without the flag | Not built. It is exact, and needs no detection. But every physical site would pay a round trip for each cached name and small read until it changed all its units and fstabs, to guard against a guest that someone has disguised on purpose. |
| Add `--trust-clocks=no` | Kept, but no fix alone: nobody who needs it would know. |
| Demand that the firmware look physical too | Kept. |

A machine is now physical only if CPUID shows no hypervisor, the firmware gives names, none of them is a hypervisor's, and there is no ACPI table of emulated devices (`WAET`). A wrong guess of "virtual" costs only speed.

Both checks were run in QEMU, with Linux 6.1:

| guest | old | new |
|---|---|---|
| `-cpu max,-hypervisor` | trusted | not trusted |
| The same, with SMBIOS naming a Dell PowerEdge | trusted | not trusted, by `WAET` |

We had no physical machine on which to see the new check say "physical": only a unit test with such names does. A guest with patched ACPI tables and false names still passes, and needs the flag.

## Missing safeguards in `status`

A node already repeated its faults to the leader every 2 s, for as long as it had any. Warnings now go the same way: anchors that cannot be opened or written, a refused `O_DIRECT`, a file system that copies on write, and large sectors.
They come after the faults, only the first few are listed, and they leave the health as it is, because no job would notice them.

An anchor on the same disk as the data is not reported. It still catches a directory that is put back from a copy, and every cluster on one machine would show the warning for each node.

## Tests

`host/src/device.rs`, `host/src/hypervisor.rs` and `cli/tests/cluster/admin/hazards.rs`. No test has btrfs or ZFS.
