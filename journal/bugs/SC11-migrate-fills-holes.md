# SC11. `migrate` fills holes past the quota

Status: fixed

Found by independent testing of quotas and the trash, by a model, at e16078b.

## How it showed

A user migrated a sparse file of her own. Its 1 KiB of data became 64 MiB, under a limit of 2 MiB.

## Cause

The copy was made in blocks of 64 KiB, each written whole unless it was all zeros.

## Fix

The copy gets exactly the ranges that records supply in the original, as the read itself finds them. So its count neither rises nor falls, and written zeros stay data. The servers' map of data is used only to skip empty chunks, because it may take holes for data.

## Test

`a_copy_has_the_holes_and_the_written_zeros_of_its_original`, in `node/tests/service/migrations.rs`.

## Cost

A file of many small ranges takes one write for each. Not measured.
