# M10. 16+4 did not survive three servers, if they voted

Status: fixed

## How it showed

Three of 24 servers were lost at 16+4, and no file could be opened until `recover`.

## Cause

There were six voters at any code.

## Fix

There are max(2D + 6, 2m + 2) voters, as far as the domains allow (`meta/src/voters/choice.rs`). Eight also let a power cut destroy the metadata node and a voter, under the rule of M1.

## Test

`the_service_outlives_as_many_voting_servers_as_the_code_does` and `twelve_servers_outlive_a_power_cut_…`, in the tests of `node`.

## Cost

A commit waits for five disks of eight, or six of ten, where it waited for four of six. With seven servers every one votes, so four of them down stop the service, where two of the four
could be servers that did not vote. A code with too few domains for 2m + 2 voters, such as 3+4 on seven, still has fewer.
At first a full or dead server kept its vote among eight when nobody could take it, and a full one stopped all creates. The service now goes back to six instead.
