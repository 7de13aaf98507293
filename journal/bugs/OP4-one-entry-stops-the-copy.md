# OP4. One entry stopped `stripeline-copy` for everyone

Status: fixed

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it showed

A path over 4,096 bytes, a tree that was too deep, or a file with too many extended attributes ended the copy, at times before any file.

## Cause

The tool used whole paths, and ended at the first error.

## Fix

Paths of any length are reached through descriptors. A name that fails is reported at the end, and the others are copied and checked. The tool then exits with 1.

## Test

A case in `testing/copy-from-old`, which needs the old builds and is not part of `./test`.

## Cost

Each step opens the directories on its way; not measured.
