# M3. A truncate that a restore had forgotten was acknowledged

Status: fixed

## How it showed

An `ftruncate` waited for its servers while the metadata was restored. It returned 0, and the file kept its length.

## Cause

`AwaitCut` took a file with no pending cut, whose generation had never been reached, for one that was buried.

## Fix

It succeeds only if the tables show that cut to be complete, or the file to be buried. Otherwise it answers `Forgotten`, which is EIO. So does a
truncate that names a bar of an earlier era, so that a retry never makes it a second time. The cut is spread to all the file's groups if any
member has it, and its bar is lifted if none does (`meta/src/cluster/truncate/lost_bars.rs`).

Members refuse a new bar for that file meanwhile. At first such a bar was sent together with those of other files, which then failed with it,
again and again, for as long as one server was down. It now goes apart.

## Test

`node/tests/service/restored_truncates.rs`, the simulator's `--restores`, and `truncates-without-forgotten` in the model.

## Cost

A truncate that is under way across a restore can give EIO though it took effect. See also [L1](L1-killed-truncate-lands-late.md).
