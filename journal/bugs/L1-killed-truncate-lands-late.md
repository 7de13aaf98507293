# L1. A killed truncate erased writes that were fsynced after its process was reaped

Status: fixed

## How it showed

A job was killed in `truncate` or `O_TRUNC`. The next job wrote and fsynced, and up to two seconds later the file was empty. A reader on
another node, a slow link or two paused servers were enough.

## Cause

A cut covers every record of an earlier generation, whenever that was written. Nothing told a writer of a truncate that was still in the
network, in the log, queued behind another cut, or refused under a read lease.

## Fix

Bar, then commit: see `meta/src/cluster/truncate/cuts.rs`. Cuts are no longer queued or merged. Every acknowledgement names the
file's newest cut. An append, and a `fallocate` that finds the file long enough, wait for a bar before they trust the size.

The design that we began with had four gaps. `testing/model/truncates.cc` found the first and the last, and shows each if its rule is taken out.

- A member can have a bar, miss its cut, and then get the lift of the next bar. It would acknowledge a write without naming the cut.
  So a lift brings the cut before it.
- A restored service cannot just lift a bar that it has forgotten, because the cut may be on one member. It asks them all.
- Copies that are put back by hand can hold a bar whose cut was sent. So one group gets a later stamp before any cut goes out.
- At 1+2 only two members need have that stamp, and one may lose it to an old disk. So a member that catches up shows its peers' stamps to the
  leader before it obeys that leader. Only the model tests this rule.

## Test

`node/tests/service/late_truncates.rs`, `meta/src/cluster/tests/truncates.rs`, the simulator's `a_killed_truncate_does_not_erase_the_next_jobs_write`
with its sabotage `WriteUnderBar`, and `testing/model/check truncates-`. Drawn seeds kill callers too.

## Cost

- A truncate takes three commits where it took two, two messages to every seat where it took one, and one more round to one group.
- A call that meets a bar gets 4.2 s on top of its deadline.
- A file's writes wait while it is truncated: about 2 s if the caller dies, up to 10 s if one of its groups is down, and until the metadata service
  is back if that goes down between the bar and the cut.
- After a restore, a file that was being truncated takes no writes until each of its servers is up, replaced or removed. That can need an operator.
- Truncates of one file to different lengths take turns, where they used to merge. Those to one length share a cut. On simulated
  machines, 512 ranks that open one file with `O_TRUNC` take one bar and under 50 ms, and 512 different lengths take 20 s.
- On real processes, 512 ranks on four mounts opened one file with `O_TRUNC` in 4.0 s, against 2.3 s before, and one `ftruncate` took 45 ms, against 18 ms.
  Those are single runs on an overloaded machine, of a debug build against a release build.
- Truncates that follow each other without a pause slow a file's writes. With four such callers on simulated machines, the slowest of 75 changes took 4 s.
- Each open file pays one more round for its first write after another node's truncate. An append and a `fallocate` ask one group twice, at once.
- A lifted bar leaves one row and its log entry on each member. The next bar or cut replaces them, so they do not add up.
- The wire and disk formats change.
