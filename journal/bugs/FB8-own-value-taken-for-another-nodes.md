# FB8. Two failed `msync`s cost a lone program its stores

Status: fixed

Found by independent testing of the clients, by a model, at 7b02332.

## How it showed

The cluster filled up during an `msync`, so part of it landed. The program stored new values, and that `msync` failed too. With room again, every `msync` failed, and a load got `SIGBUS`.

## Cause

An unwritten store knew the byte's first value and its last. The servers had the one between, which was taken for another node's write.

## Fix

Once a byte has had two failed values, only the records' origins tell whether another node has written it.

## Test

`a_value_that_an_earlier_failure_has_landed_is_no_other_nodes`.

## Cost

None.
