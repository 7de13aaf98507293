# HI4. A live directory lists as empty

Status: fixed

## How it showed

Independent testing of histories under faults, by a model, at e16078b. `rmdir d` was held up while another node swapped `d` with an empty `e`. The first node then listed `e`, which had a checkpoint, as empty.

## Cause

The service removed whatever had the name, and the kernel marked as dead the directory that it had looked up.

## Fix

The rule of HI1 is not enough, since the caller lives and sends the request again. An `rmdir` or a rename now names the directory that its caller's last lookup found (`fuse/kernel/dentry/victims.rs`). If that has moved, it fails with `ESTALE`, and the kernel looks again.

## Test

`a_directory_is_not_removed_in_place_of_the_one_that_the_caller_looked_up` in `crates/node/tests/service/takeovers.rs`.

## Cost

A map entry for each lookup of a directory. Not measured.
