# GA1. ext4 with an external journal was trusted to store data before a length

Status: fixed

Found by a model's review of the design, at 651906b3. No power cut was staged.

## How it showed

A server on such a file system synced `receipts` 18 times for 64 MiB, against 194 times where it is not trusted. So it relied on [one sync](../one-sync.md), and a write that a power cut tore would have read as rot.

## Cause

The check read only the mount's options, which are the same for both kinds of journal. A commit flushes the cache of the journal's drive, and a direct write gives jbd2 no reason to flush the other.

## Fix

ext4 is trusted only if `/proc/fs/jbd2` lists a journal inside the same device (`host/src/device.rs`). See [trusting-the-machine.md](../trusting-the-machine.md).

## Test

`as_root_ext4_with_an_external_journal_is_not_trusted`, there.

## Cost

Large writes take two syncs on such a file system.
