# OP2. `stripeline-copy --resume` followed a user's link

Status: fixed

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A user replaced a directory in the copy by a link to one of root's. The next run deleted root's file there.

## Cause

The tool acted by whole paths, in directories that it had already given to their owners.

## Fix

It takes each directory back, from the top down, and gives them out again from the bottom up. It reaches each name through descriptors, following no link.

## Test

A case in `testing/copy-from-old`, which needs the old builds and is not part of `./test`.

## Cost

Users cannot enter the copy while it runs.
