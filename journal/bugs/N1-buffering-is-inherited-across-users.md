# N1. A directory's owner could make another user's files buffered

Status: fixed

## How it showed

One user ran `setstripe --buffered` on a directory that others could write to. Another user's write to a new file there returned, and was lost when the mount was killed.

## Cause

A new inode inherited all of its directory's striping, including the two choices that weaken a promise.

## Fix

`buffered` and `disjoint` are inherited only if the directory belongs to the new inode's owner, or to root (`meta/src/namespace/make.rs`). Root can choose them for everybody with `mount --buffered` anyway.
Log entries of disk format 9 keep the old rule, so that all voters apply them alike.

## Test

`meta/src/namespace/tests.rs`: `buffering_is_inherited_only_from_…`.

## Cost

In a project's shared directory, each member must choose buffering for a subdirectory of their own, unless root owns the directory.
