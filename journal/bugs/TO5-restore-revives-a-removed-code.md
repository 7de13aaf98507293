# TO5. A restore brings back a removed code's groups, and `fsck` links nothing

Status: fixed

Found by independent testing of the operator's tools, by a model, at e16078b.

## How it showed

After a backup, the files were migrated, their old code was removed, and the servers of one of its groups were retired. After a restore, `fsck` refused for good to link the copies, although they were whole.

## Cause

`fsck` links a large file only once every group has listed its chunks, and had no way past a group with no server. If that group was newer than the backup, the service knew only that one group was unreported, and nothing could end that either.

## Fix

`fsck` passes over a group whose servers have all been forced out, once losses are accepted. `accept-losses` also gives up the unreported groups, unless some server is still silent. That second half was missed at first, and showed in three of six runs of the script.
No group is made while any is unreported, because it would make up their number. That is from reading, and has no test of its own.

We did not have the servers report dissolved groups. The restored default code may be the removed one, and then no file could be made. It would also not help with a group that has really lost every server.

## Test

The two tests whose names end in `keeps_no_file_from_being_linked_once_losses_are_accepted`, in `node/tests/service/checks.rs`.

## Cost

Health stays unavailable for a revived group with no server, until the operator repeats `code set` and `code remove`.
