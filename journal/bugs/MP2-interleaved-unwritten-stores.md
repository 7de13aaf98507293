# MP2. A neighbour's write-back loses interleaved unwritten stores

Status: open

Found by independent testing of the fixes to mappings, by a model, at 55c2ae1.

## How it showed

Two nodes stored alternate columns of a sparse file, and both `msync`s failed in an outage. The first repeat succeeded. The second gave `EIO` for good, and its page `SIGBUS`.

## Cause

A write-back of many runs is one record, which also covers the bytes between them. Since [AP2](AP2-unwritten-stores-land-late.md)'s fix, that counts as another node's write of the unwritten bytes.

## Fix

Before that fix the mount went by values, which passes this case and was a loss of data. A record does not say which of its bytes were only repeated, so telling the two apart needs a new field on disk. That was not built: this case is reported, and the other was silent.

## Test

[`mp2.py`](../../testing/scenes/tests/mp2.py), played by `known_bug_mp2_as_root_interleaved_stores_outlast_an_outage`.
