# S21. One user's stuck buffer holds up the node's renames and `syncfs`

Status: open, not reached

## How it showed

One user was at her limit of unfinished records, and moved a file with buffered writes to another directory. Another user's rename between two directories of their own took 11 s, until her records were settled.
From reading: `syncfs` waits for her buffers too, and fails for everyone while she keeps a file that has lost writes. Any user can choose buffered writes. No answer is wrong.

## Cause

A rename waits for its file's buffer, so that it never publishes a file that lacks writes. Through a rename between directories the kernel holds one lock for the whole mount, and the mount first hears
of the file under that lock. The search of a directory's tree in [S20](S20-directory-rename-waits-for-others.md) is made under it too. `syncfs` promises all of the mount's writes, whoever made them.

## Fix

None yet. The rename can only wait or fail. Failing after a short wait would give honest programs errors whenever the servers are slow. It could fail only when the buffer is stuck at its own user's limit,
but a buffer does not yet know why it waits.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `known_bug_s21_…`.

## Cost

None.
