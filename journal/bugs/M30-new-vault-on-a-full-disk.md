# M30. A server that first started on a full disk never started again

Status: fixed

## How it showed

A `--bent` seed filled the disk of a server that was about to join. With room again, it said for ever that its file `rows` was missing or damaged.

## Cause

A write that finds no room looks for ballast to spend, and so creates that file, empty. The next opening took it as a sign that the vault had been in use, and would not make the row log.

## Fix

An empty ballast is no such sign (`format::is_unused`).

## Test

`a_vault_that_was_begun_on_a_full_disk_opens_once_there_is_room`, in the tests of `vault`.

## Cost

None.
