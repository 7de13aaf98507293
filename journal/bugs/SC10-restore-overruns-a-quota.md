# SC10. Restoring an open file ignored the directory's limit

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

A file was deleted, written and restored before its close. 100 MiB came back under a limit of 10.

## Cause

The check went by a charge that was up to a minute old. Only a link, a chown and the first file of a rename were measured first.

## Fix

The leader also measures restored files, the second file of an exchange, and the files of a moved tree (`quota/arrivals.rs`).

## Test

`an_open_file_is_measured_by_whichever_way_it_enters_a_quota`, in `node/tests/service/quotas.rs`.

## Cost

Such a call waits up to 3 s for the servers, and then goes by the last figures.
