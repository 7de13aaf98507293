# S2. As root, `local up` and `backup` followed planted links

Status: fixed

## How it showed

A user left a cluster's directory, or links with guessable names, where root was about to run one of these commands. A file of root's was overwritten.

## Cause

`local up` adopted any directory that had a plan, and trusted its links, key, flags and pids. `backup` opened `FILE.PID.partial` without `O_EXCL`.

## Fix

A local cluster's directory is refused unless only root and the caller can change it, and every directory and link on the way to it (`harness/src/trust.rs`).
As root, `meta`, `store` and `recover` likewise refuse a path that has another user's step in it. `backup` makes its draft once, exclusively, under a random name.

## Test

`cli/tests/cluster/planted_links.rs`.

## Cost

Root cannot run `local up` or a daemon below another user's home directory. The error says to run it as that user.
