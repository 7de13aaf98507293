# S2. As root, `local up` and `backup` followed planted links

Status: fixed

## How it showed

A user left a cluster's directory, or links with guessable names, where root was about to run one of these commands. A file of root's was overwritten.

## Cause

`local up` adopted any directory that had a plan, and trusted its links, key, flags and pids. `backup` opened `FILE.PID.partial` without `O_EXCL`.

## Fix

A local cluster's directory is refused unless only root and the caller can change it, and every directory and link on the way to it (`harness/src/trust.rs`).
As root, `meta`, `store` and `recover` likewise refuse a path that has another user's step in it. `backup` makes its draft once, exclusively, under a random name.

A review found two ways round that. A node's directory could be open to all, like the top of many scratch disks, and a user could put a `records` folder in it with links of their own. So as root
a node checks the owner of each link and file as it opens it (`host/src/real.rs`), and refuses a path in which others may rename things. And `backup` followed a user's link to another directory. It now refuses
such a link, and opens the directory once.

## Test

`cli/tests/cluster/planted_links.rs`. [S22](S22-root-trusts-planted-files.md) is a later variant.

## Cost

Root cannot run `local up` or a daemon below another user's home directory. The error says to run it as that user. A node's directory that others may write, and that is not sticky, needs `chmod go-w`.
