# CI2. A core could not be read after its node had died

Status: fixed

Found by the full tests, at 168e5816. No release had it.

## How it showed

A program dumped its core, and the mount was killed at once. Another node got `EIO` for the core's holes.

## Cause

A core is buffered, and its permit ended only with the report of its close. The node died before that, so the file was doubted, and [EX4's fix](EX4-lost-buffer-is-published.md) refuses a doubted file's holes.

## Fix

A core's close gives the permit back before it returns.

## Test

`a_core_is_whole_on_another_mount_when_its_process_has_gone`.

## Cost

One commit for each core. A file that its user has had buffered is still doubted if its node dies just after the close.
