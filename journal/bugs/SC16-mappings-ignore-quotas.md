# SC16. Stores through a mapping ignored quotas

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A program could fill a sparse file of any size through a shared mapping. The manual said so.

## Cause

Mapped pages reach the mount only as they are written back, when a refusal would lose them.

## Fix

In a full account, the read that precedes the first store to a hole fails, if the process has the file mapped shared and writable. It gets `SIGBUS`. Pages with data, and read-only mappings, still work.

## Test

`stores_through_a_mapping_end_with_sigbus_and_those_that_were_made_are_kept`, in `cli/tests/cluster/mounted/applications/quotas.rs`.

## Cost

Such a process also gets `SIGBUS` for a load from a hole. The limit is overshot by what the kernel has not yet written back; not measured. A mount that cannot see its callers still does not stop them.
