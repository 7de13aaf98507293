# D71. A repeated call could go by a directory's old attributes

Status: fixed

## How it showed

SEMANTICS.md admitted it, and it was then staged. A thread calls `fstatat(fd, "d")`, and another node takes away its right to search `d`. A second thread points `fd` at `d`, the first repeats its call, and the second points `fd` back
before the mount has looked. The call searched `d`, and succeeded where it should have given `EACCES`.

The first fix left absolute paths alone. The same was then staged with one: the second thread rewrites the path in memory to `d`, and restores it before the mount has looked.

## Cause

The mount fetches all the steps of a call's path at once, and must tell when the next call begins (`fuse/src/kernel/dentry/prefetch.rs`). It went by the arguments, the path and the starting directory, as `/proc` showed them when the request was served.
Here all three matched the first call's, so the second call's first request was taken for a later step of the first.

## Fix

The mount no longer tries to tell where a call begins. It fetches attributes anew at every step of every path. The same request fetches the next name, and the kernel always asks for a directory's attributes just before it looks up a name there.

A directory can now be removed between its lookup and the request for its attributes. The kernel looks again only once, so a call gives `ESTALE` if that happens twice, as SEMANTICS.md says.
A file is spared that, because it stays for 2 s after its last name has gone.

For a while the mount hid that error: if the inode was gone and the call looked the same, it answered with what the lookup had found. That gave a wrong answer with no race. One `stat` looked a directory up and left for
a mount that covered it. Another node changed the directory's mode and removed it. The same `stat`, which a link now led straight to that inode, gave the old mode. So that rule was taken out.

## Test

`as_root_a_repeated_call_whose_start_is_moved_there_and_back_…` and `as_root_a_repeated_call_whose_absolute_path_…` in `cli/tests/cluster/mounted/unasked.rs` pause the mount to fix the order of the steps.
`a_call_on_a_deep_path_…` in `mounted/walks.rs` states the cost. `as_root_a_repeated_stat_gives_no_old_mode_…` in `unasked.rs` fails with the rule that was taken out.

## Cost

A path takes one metadata request for each name and one more, where it took one in all, and its file is measured twice. A `stat` one name deep took 4.3 ms and one five names deep 10.2 ms, against 3.4 and 4.1 ms
(medians of 200, old and new in turn; development builds with five servers on a busy machine).

Beside another node that kept making and removing a directory, one `stat` of it in 757 gave `ESTALE` in one run, and none of 1,896 in another. None failed beside a file or a link that was being replaced.
