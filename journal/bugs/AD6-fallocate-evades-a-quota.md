# AD6. `fallocate` takes the whole cluster, whatever the quota

Status: fixed

Found by independent testing of the operator's tools, by a model, at 8ec5ccb. Only the title was kept, and it was reproduced at e7a6d55.

## How it showed

In a directory limited to 200 MiB, 646 calls of `fallocate -l 190M` succeeded. `df` then showed 100%, and an `fallocate` outside that directory gave `ENOSPC`. Writes into such files did stop at the limit.

## Cause

Each call was compared with the account's written bytes alone, while all of them counted as used in the cluster.

## Fix

The command that makes a promise adds up the account's unwritten promises, and refuses if they do not fit. The leader first asks the servers how much of them is written, so that no byte counts twice.

## Test

`an_account_is_promised_no_more_room_than_its_limit_leaves`, in `node/tests/service/quotas.rs`.

## Cost

Under a limit on bytes, each counted `fallocate` reads every promise in the cluster, of which there are about 10,000 at most. Not measured.
