# FG1. Beside a lost group, `fsck` found no layout for forgotten files

Status: fixed

Found by independent testing of the fixes to placement, by a model, at 2a9d4d5. No release had it.

## How it showed

A group lost every member, and the metadata was restored. `fsck` said "no layout fits its chunks" for 11 of 12 newer files.

## Cause

Since [FC13's fix](FC13-new-files-go-to-a-lost-group.md), its guesses left that group out, as new layouts do. A chunk's place depends on the length of the list.

## Fix

It tries every group first, and then the list that a file has had since.

## Test

`forgotten_files_that_have_lost_nothing_are_linked_…`, in `node/tests/service/checks.rs`.

## Cost

By reading, a small file that was made after the loss can fit the full list by chance. `fsck` may then fail to link it, or its later writes may fail in that group.
