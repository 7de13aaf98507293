# D50. A copy of a file that another node appends to can fail midway

Status: fixed, for every caller that can be held

## How it showed

It came with [D13](D13-kernel-answers-from-its-caches.md)'s fix. On a healthy cluster, a loop of `copy_file_range` calls got `ETXTBSY` or `EPERM` if an append came between two of them. Programs that fall back to plain reads
only at their first call then failed.

## Cause

The kernel cuts a copy that starts at its kept size to nothing, before the read gate sees it. The gate can then only let it return 0, which is wrong, or refuse it. The last call of every copy started at that size.
`fanotify` cannot have a call repeated, and cannot give `EINTR`.

## Fix

When a copy reaches the kept size, the mount makes that size [far](../far-size.md). The next call then comes to the mount, which gives what there is, or 0 at the true end. A `stat` or an open leaves it far.

The first fix made it one byte more than the file's, and any `stat` undid that. The figures below are of that fix.

## The second fix

A copy was still refused midway while the size had to be near: the file was mapped or open with `O_APPEND` on this node, or its end had just been sought.
We had taken that for final, because `fanotify` cannot have a call repeated. But `ptrace` can, as it already did for splices. The gate now raises the size, holds the caller, refuses the call, and has it start again (`fuse/src/kernel/pages/read_gate.rs`).

A caller that has a debugger cannot be held. It is refused as before, which is right, and the same call succeeds if it is repeated.

One other way had been tried:

- **Push the size** before the append returns. We built that roughly (see D13), and behind the gate 200 copies of 200 were refused. The event carries neither the length nor the size that the kernel used, so the gate
  cannot tell a copy that began just after a push from one that was cut off just before it. To let both through would give a false end.

With the first fix, beside an append every 10 ms, so many loops of copies were refused:

| | before | after |
|---|---|---|
| alone | 5 of 40 | 0 of 40 |
| beside `tail -f` | 12 of 40 | 0 of 40 |
| two at once, each opening the file again and again | 28 of 80 | 2 of 80 |

## Test

In `cli/tests/cluster/mounted/gate.rs`: `as_root_a_copy_goes_on_to_the_end_of_a_file_that_another_mount_appends_to`, `as_root_no_seek_stat_or_read_beside_copies_finds_a_byte_too_many`, `as_root_a_copy_goes_on_beside_an_appender_…` and `as_root_a_debugged_copy_…`.

## Cost

After a copy, and until the file is closed, `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` show the far size. The last call of a copy reads from the servers, where it used to measure the file.

A copy that starts again takes a thread and a stop. No debugger can attach in that instant.
