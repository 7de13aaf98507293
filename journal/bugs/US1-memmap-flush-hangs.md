# US1. `numpy.memmap`'s flush hangs

Status: open, for stores over earlier bytes while a server is down or being replaced. The rest is fixed.

Found by independent testing of users' programs, by a model, at 8ec5ccb. The report was lost, so the case was staged again from one line, and only with 96 pages.

## How it showed

Two nodes each stored 48 pages of `arange` to their halves of a new file. Each flush took 6 s, where it took 0.03 s on one node. At that rate 100 MiB take half an hour.
By reading, an eviction that waits 20 s for such a write-back ends in a lapse, which starts the threads of [PG2](PG2-watchdog-starts-thousands-of-threads.md).

## Cause

Small numbers differ from zeros in 512 runs a page. A write-back merges runs only if it can keep other writers out, and it cannot while another node has the file open for writing. Each run was then a record.

## Fix

Runs with only zeros between them are one write, which goes on only if its intent finds the range vacant on a whole quorum. Buffered writes already have that rule. Every other write hears of that intent, and lands above it.

A write that is pinned to an earlier generation cannot. So a write-back that hears of a later generation starts again, and no such merge is made while an append has its turn.
We first had appends start again too, but one of several records cannot, and a test expects a held-up append to keep its place.

The same flushes now take 0.01 s. One run each.

## Stores over earlier bytes

These are merged at a floor, as a compaction is (`client/src/data/merge.rs`). The floor sends every unfinished write above the merge, and each record below it must have a mark. The record is an ordinary one, and never takes another version.

| tried or weighed | outcome |
|---|---|
| Stage the merge, and go on if no member knows a rival intent | Not built. An abandoned intent stays until its epoch ends, so one race would spoil the range for all later merges. |
| Let merges race, with random pauses | Built. A rival's floor cut a record's last round short, and three nodes then stalled for 8 s. A lock of a family of its own now makes a chunk's merges take turns. No byte depends on it. |
| Demand each mark on every member, as a compaction does | Built. A member that a write had skipped then stopped merges until it was healed. One mark is enough. |

Two nodes each overwrote 256 KiB of small numbers, three times, in a debug build on a loaded machine. The flushes took 10, 27 and 33 s before, and 0.24, 0.06 and 0.05 s after.

[`merges.cc`](../../testing/model/merges.cc) models the rule. Unlike a compaction, a merge does not keep a settler from filling a failed write in beneath it. So none is made while the group has a former member, from which one could come.

## What is left

A floor needs every member. So each run still takes a record while one is down or being replaced, while a plain writer keeps changing the same pages, and without the metadata service.

## Test

`node/tests/service/write_backs.rs`, from `stores_to_a_hole_…` on. `known_bug_us1_…` shows what is left.

## Cost

One more question to the metadata service for such a write-back. Without the service it waits 5 s more, and then writes each run.
A merge at a floor takes a lock and a read, and can send other writers of its chunk round again. By reading, a tight loop of them could starve a much slower writer of that chunk. If a member has just fallen silent, it waits 4 s before it gives up.

## US5

The same testing reported another hang with mappings, of which nothing more is known. Thirty kinds of call beside 20 dirty pages, from the same node and from another, did not hang on root's mount or in a container. It may have been [PG10](PG10-write-back-waits-for-its-own-eviction.md).
