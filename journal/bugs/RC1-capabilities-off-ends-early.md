# RC1. `capabilities off` succeeded before the servers had heard

Status: fixed

Found by independent testing of the core, by a model, at 8ec5ccb.

## How it showed

A group's servers lost their route to the leader just before the command, and the service then lost its quorum. The command exited with 0, and they took some 195 direct writes in 40 s. 2 of 2 runs.

## Cause

The command waited for a roll call, and ignored who had missed it.

## Fix

It exits with 1, and names the seated servers that have not answered. The switch stands, and they obey it when they are next heard.

## Test

`switching_capabilities_off_names_a_server_that_has_not_heard`.

## Cost

The command exits with 1 while a server is down.
