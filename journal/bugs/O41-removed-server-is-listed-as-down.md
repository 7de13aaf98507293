# O41. A removed server was listed like one that is merely down

Status: fixed

## How it showed

After `server remove --force`, `status` went on saying that the server "has not answered", until its groups had healed. Nothing showed that the command had worked.

## Cause

A server stays in the tables for as long as a group names it, and `status` did not look at its duty.

## Fix

Its row says "removed" as well, and its finding says that it has been removed, and what its seats wait for. Its state is still "down" or "replaced", which is what monitoring goes by.

## Test

`a_server_that_was_forced_out_is_listed_as_removed`, in the tests of `meta`.

## Cost

`ServerStatus` has one more field.
