# RQ4. An old job can replace its successor's checkpoint by swapping its directory

Status: open

## How it showed

Independent testing of the fixes for requeued jobs, by a model, at b0f8b60. The successor rewrote `ckpt/state`. The old job came back and ran `mv ckpt ckpt.prev; mv ckpt.tmp ckpt`. The successor's bytes were then only under `ckpt.prev`.

## Cause

A rename checks only the takeovers of the inodes that it names.

## What is left

No fix has been tried. A search below the directory has no bound. Noting each takeover on the parent would cover one level, and would refuse more live jobs ([RQ1](RQ1-live-job-is-taken-for-an-old-one.md)).

## Test

`known_bug_rq4_…` in `crates/node/tests/service/takeovers.rs`.
