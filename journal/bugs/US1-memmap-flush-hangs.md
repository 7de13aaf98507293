# US1. `numpy.memmap`'s flush hangs

Status: open, for stores over bytes that were written before. It is fixed for new files and holes.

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

## What is left

Stores over earlier records, even of zeros, still take a record for each run. To stage a merge and then compare the bytes again is not enough: a write with a lower version may not be visible yet, and would be hidden.
A member would have to say that the range has no other intent and no unmarked record, or the merge lay a floor as a compaction does. Either changes the protocol, and was not reached.

## Test

`node/tests/service/write_backs.rs`: `stores_to_a_hole_…`, `the_zeros_between_…` and `nor_do_they_hide_…`. `known_bug_us1_…` shows what is left.

## Cost

One more question to the metadata service for such a write-back. Without the service it waits 5 s more, and then writes each run.

## US5

The same testing reported another hang with mappings, of which nothing more is known. Thirty kinds of call beside 20 dirty pages, from the same node and from another, did not hang on root's mount or in a container.
