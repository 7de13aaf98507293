# OP9. After a restore, `fsck` calls sound files deleted or unreachable

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

Beside another `fsck`, it called the files that the other had linked deleted, or problems. Beside a drain, it said that groups had stopped answering.

## Cause

It took any known id for a deleted one, and made one attempt at each orphan, in one epoch.

## Fix

It looks whether the file has got an inode, and then checks it like one that it has linked. Any other failure is tried twice more, with fresh groups.

## Test

`a_check_links_every_forgotten_file_beside_another_check_and_a_drain`, in `node/tests/service/checks.rs`.

## Cost

An orphan that cannot be linked takes 3 s more.
