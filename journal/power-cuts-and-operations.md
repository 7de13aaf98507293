# Checking power cuts and an operator's commands

## The problem

Independent testing found PW1 to PW6 with drives that drop unflushed writes, and a dozen bugs by mixing restores with other commands. No test in CI did either.

## Power cuts

| option | verdict |
|---|---|
| Shut ext4 down without a flush, as the promise check does | Shows a missing sync. But the loop device keeps all that it was sent, so nothing is torn or reordered. |
| A drive in C, with libfuse | A build machine need not have its headers. |
| **A drive in Python that speaks to `/dev/fuse`** | Chosen. It needs seven kinds of request. The scene took 65 s on four busy cores. |

A cut waits for the drive's next flush, when its cache is fullest. Writes tear by blocks of 4 KiB, and not by sectors, because a torn superblock would fail the test by chance.
For the same reason no daemon has ext4 without a journal. With `journal_async_commit`, ext4 could not be mounted after a cut in two runs of seven, so that went too. So this scene shows neither PW1 nor PW4, which have other tests.

No cut should make a file unreadable, so here `fsck` and reading agree that all is sound. Damaged files are compared in the simulator.

## Commands

`--operations` draws 40 commands, on a cluster with no other fault. Commands do not overlap, and no file is empty. Staged tests and scenes have those cases.

Its first version passed 60 seeds in which `fsck` never had a file to name. It spared the voters, and seven servers of nine vote. It now loses files in 36 seeds of 40, and its test demands that some are lost.

`fsck` counts among its files the names that it then removes. The check allows for that.
