# S10. A process whose name was not UTF-8 could not be killed while it waited

Status: fixed

## How it showed

With the servers frozen, it was still there 20 s after `SIGKILL`. The kernel cuts a name at 15 bytes, even inside a letter.

## Cause

The mount read `/proc/TID/status` as text, and took the failure to mean that no signal was pending.

## Fix

`Thread::status` reads bytes. The look that keeps `sendfile` out of the page cache had the same fault, and uses it too.

## Test

`cli/tests/cluster/mounted/stalls.rs`: `a_waiting_process_whose_name_is_not_utf8_can_be_killed`. Without the fix, the process never dies.

## Cost

None.
