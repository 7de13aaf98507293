# S20. A directory's rename waited for another user's stuck writes

Status: fixed

## How it showed

One user was at her limit of unfinished records, and her process was killed with writes in a buffer. Another user's rename of an empty directory on that node took 8 s, until her records were settled.

## Cause

A directory's rename waits for the buffers of the files below it ([C3](C3-ignored-close-hides-a-loss.md)). A file does not know its directories, so it waited for all of the mount's.

## Fix

After 250 ms it also searches the directory's tree, and then waits only for the files that it finds there (`client/src/names/publishing.rs`).

## Test

`losses::a_directorys_rename_waits_for_stuck_writes_only_if_they_are_below_it` in `crates/node/tests/service`.

## Cost

While any file's writes are stuck, renaming a directory on that node takes 250 ms more, and lists all that is under it.
