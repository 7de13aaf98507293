# File times under wrong clocks

## The problem

A record's stamp was `max(now, known + 1)`, and a file showed its highest. One number was both the order and the time. So one write from a node that was 120 s
ahead froze `mtime` and `ctime` for two minutes, and `rsync -a` kept old bytes. A year ahead, not even `touch` cured it.

Writes to different groups share no server, and may ask nobody else. Only clocks can order them.

## Options

None of these was timed. They were compared by the messages that they add.

| option | why not |
|---|---|
| Order by the version's counter, show the stamp | The counter comes from the same clock. Going above every earlier counter of the file takes another round whenever writers overlap in time, which is the main job. |
| A Lamport order from the first round | It orders one group. A write to another group stays beneath a future stamp. |
| Each member stamps what it stores | Readers hear different members, so `mtime` would change between two `stat`s. |
| The reader ignores future stamps | The time jumps back to them when it arrives, and a slow clock is not helped. |
| A second time in the header | It changes every stored header, and still needs an order across groups. |

## What was built

1. **One clock.** First-round acknowledgements carry the members' clocks. A writer knows that they were read between its send and its receive, so no delay can look like an error.
   If all but one are more than 10 ms outside that span, it takes their median. It stages again, which costs a node with a wrong clock one round for each time that its clock goes wrong. A staged record has no effect on times.
   The leader does the same with three servers every 5 s, because it dates creates and truncates.
2. **Rewinds,** for future stamps that exist already. The top bits of a stamp count them, and are zero in all that format 9 stored, so no stored type changes and old files show what they showed.
3. **A cut ends earlier stamps,** so a truncate outranks every write before it without measuring the file.
4. **`utimes` recalls other nodes' buffers,** as a truncate does. Their writes used to be stamped when they were flushed, and so replaced the time that had been set.

If writes ever take one round, a member must refuse a stamp that is far from its clock, and the writer can then correct itself by the same rule.

## Wrong guesses

A buffered write whose caller had been killed at first kept a wrong stamp, because a new version would need the caller. But only a higher one does. Such a write goes on only in a vacant range,
so it now stages again one counter beneath its first intent.

We first meant to stage again whenever a member named a higher stamp. In a shared file that is nearly every write, since a concurrent write may be stamped later and arrive sooner.
Letting the slower of two sound clocks creep forward did not help either: it stops exactly where the error can no longer be seen, but still matters.

## What remains

- Two changes that are closer together than their nodes' clocks differ can get either order. To prove which came first, the later would have to ask the servers of the earlier, which may be any group.
- For the same reason a writer passes a future stamp only once it has learnt of it. It learns from a write to that group, from a `stat`, and from the lookup before an open (`client/src/data/rewinds.rs`).

## Tests

`sim/src/scenarios/times.rs`, which catches the sabotage `TrustOwnClock`, and the unit tests of `protocol/src/file_time.rs`.
