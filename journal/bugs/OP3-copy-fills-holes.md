# OP3. `stripeline-copy` filled small holes, and read huge ones

Status: fixed

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it showed

5,000 bytes in pieces 4 MiB apart took 392 MiB in the copy. One sparse file of 16 TiB held everything up for hours.

## Cause

Only whole calls of 4 MiB were compared with zeros. The old mounts cannot tell where holes are.

## Fix

Blocks of 4 KiB of zeros stay holes. A file that is longer than the old cluster's disks is named and left out, unless `--read-all-holes` is given.

## Test

A case in `testing/copy-from-old`, which needs the old builds and is not part of `./test`.

## Cost

Such a file still cannot be copied quickly, because that would need a change to the old builds.
