# SC5. One thread stored several times its quota

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

One thread wrote 8 MiB to each of many open files, and stored 64 to 299 MiB under a limit of 32.

## Cause

A write marked its file for measuring when it was admitted. The measurement overtook the write and cleared the mark, so the next exact figure left the file out.

## Fix

Admission gives a guard, which lives until the write returns. Its file stays due until then, and its bytes are taken off each figure. A write that fits the figure, but not beside the writes in flight, waits up to 3 s for those.

## Test

`a_write_counts_though_its_file_is_measured_before_it_lands` and `writes_in_flight_together_share_what_is_left`, in `node/tests/service/quotas.rs`.

## Cost

A write under a quota takes the ledgers' lock twice. Not measured.
