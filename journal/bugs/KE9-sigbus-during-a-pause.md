# KE9. A mapping got `SIGBUS` while its node was paused or cut off

Status: open, if the size must stay near for another call. Otherwise it is fixed.

Found by independent testing of the mount, by a model, at e16078b.

## How it showed

After a silence of 2.3 s, another node's write added a page and returned. A program that touched it was killed at once.

## Cause

A lapse evicted pages but left the kernel's size, and a fault beyond that size sends no request.

## Fix

At a lapse the mount, or its watchdog, makes the size of each followed file far. The touch then becomes a request, and waits. The size is lowered again once the end is watched, and before any short page is served.

## What is left

The kernel has one size, and some calls take their result from it with no request. So it stays near if the file is written under `RLIMIT_FSIZE` on that node, or is open with `O_APPEND` on a blind mount, or if a seek to the end or a resize is under way as the silence begins.
A far size would turn the `SIGBUS` into `SIGXFSZ` there, or into a wrong position.

Beside other appenders it now becomes far, because the mount [corrects their position](D70-position-after-an-append.md). One that appends during the outage through `io_uring` or under a debugger gets a far position,
and one whose limit the mount has not seen yet gets `SIGXFSZ`.

A seek could let the size become far while it waits for the servers, and lower it again before its answer. But the watchdog's store cannot be called back, so one that came late would make the seek return 6 EiB. That was not built.

## Test

`cli/tests/cluster/mounted/mapped_stores.rs`: `a_touch_of_a_page_that_was_added_during_a_pause_…` and `as_root_a_touch_during_a_pause_waits_beside_an_appender_…`. Two `known_bug_ke9_…` show what is left: one there for an appender, and one that plays [`ke9.py`](../../testing/scenes/tests/ke9.py) for a seek.

## Cost

Not measured. Each mapped file takes a `stat` after a lapse, and its last page waits for that. `FIONREAD` on such a file is meaningless meanwhile.
