# Only evidence makes a server lost

**The problem.** A successor counted as blank once its formers had been silent for a minute ([handovers.md](handovers.md)). Beside one old disk, that
[lost an acknowledged write](bugs.md#an-old-disk-and-two-servers-silent-for-over-a-minute-lost-a-write). The model shows it in seven steps at 1+2 and eight at 2+2 (`without-evidence-*`).

**The rule.** The timer is deleted. The wait ends when the operator removes the former, as with Ceph's `osd lost`; when a new server takes its address; or when the formers have handed over
all that they have. The last covers a former that says it has lost its records, or has only a rotten fragment. A read that fails for a passing reason therefore no longer answers `Missing`.
Removal needed no new field: it empties the server's address in its groups, as a new server at that address already did.

| Option | Why not |
|---|---|
| A longer wait | A longer hang brings the fault back. |
| Keep the timer at 1+2 | The staged scenario loses the write there too. |
| Trust a member that stopped cleanly | A copy of a directory is usually taken after a clean stop. |

**The price** is paid where a dead server meets members that have restarted, or have only just taken over a seat. At 1+2 the group waits. With k of 2 or more, only a write that exactly k - 1 survivors hold is in doubt.
With fewer, m + 1 lack it and it is absent. With more, it is filled in. A short write is often filled in even so, because a fragment with no bytes needs no holder.

So at 1+2, one death just as another seat of the group moves also needs the operator. A former that had caught up, and has not restarted, could vouch that its book is not old. Its successor
would then count as caught up, and that case would heal unaided. This needs the model first, and was not tried.

## Keeping the price to those bytes

Since this was written, a dropped write's bytes fail to read where they gave zeros ([L6](bugs/L6-failed-write-leaves-zeros.md)), and a lease lapses file by file ([L4](bugs/L4-one-loss-blocks-saved-bytes.md)).

**The size.** A checkpoint's writes are at the end of its slabs, so a write in doubt often decides the size, and `stat` waited with the readers.

| Option | Why not |
|---|---|
| Leave the write out | If it was acknowledged, the size breaks promise 3. |
| Count it until it is dropped | The size would shrink with no truncate. Clients rely on that never happening, to tell holes from the end of the file, and so does `fallocate`. |
| Let `stat` wait | The whole file is then useless, and `ls -l` hangs. |

So a member extends the file for good, with an empty record in the doubtful write's generation. It does so only when a caller is waiting, and 15 s into the epoch. That delay decides nothing: it only spares
the extension where a server is slow to start. If the write is dropped later, the file ends in zeros that no acknowledged write ever covered. I had not expected the checker to object, but it
holds that a write which ends a file never shows as a hole. No answer to `stat` can satisfy both that and promise 3, so the checker now allows it for failed writes, in runs where a server has logged an extension.

**Locks and permits** of a dead client pass on only once its writes are settled, so they wait for the awaited server. For a while they did not: no reader can pass over a write in doubt, so we let it
count as settled ("Keep stat and locks working beside a write that only a silent server can decide"). But `Fact::Settled` ([late-calls.md](late-calls.md)) would have had that write dropped, so its group went without the fact.
An old disk could then bring back another failed write of the same holder, to be filled in after the lock had passed on. The shortcut is deleted. A fact that names its exceptions would need the members to agree on them, and would still
let a write become complete after its lock, which S7 forbids.

A lease lapses as a whole, so the dead client's other locks and permits wait too. Its holds would also have kept the file from being buried, so that `rm` ended nothing. While a lapse waits, the leader now buries a deleted file
that only lapsing leases hold.

**The extension could outlive the lock too.** It is a record of a later epoch than the one that was fenced, and may be cut short and filled in later.

| Option | Why not, or why |
|---|---|
| Delete the extension, and fail `stat` | The kernel asks for a file's attributes to check permissions, so `open` and `truncate` would fail with it. |
| Give it the epoch of the write | It would reach members after that epoch was fenced, which no rule in the model allows for. |
| Fence again only if the first fence took 15 s | Safety would rest on a timer. |
| **Always fence twice** | Chosen. A member extends a file only in the epoch of a poll that would let the write be filled in, so never once the first fence has stored its fact. The second then treats it as any other write. |

The price is one more epoch, and a tenth of a second or more, whenever a lock or permit passes on from a dead client or after a failed write.
A file can still end in zeros where a failed write would have been, and the checker still allows for that.

## The other two uses of the minute

**Compactions.** One that a successor and a restarted member both lack is dropped once all n have answered with no mark. Only the minute kept a late mark from then reclaiming the other copy.
Now the compactor's mark holds only in its own epoch, and in later ones the members count for themselves (`without-marks-in-epoch`). Beside a dead former, a compaction cannot be dropped, because that former may have the mark.
Two staged tests then needed an operator for one death during a move. But the rule against filling it in was only ever needed where k + 1 members could lack it, so m holders now fill it in. At 1+2 it still waits, and holds up no call.

**Letting a former follow its dead successor** (`unbar`), where there is no other spare. The former must first free its copy. That is safe if the other members could survive a further loss: m > 1, and all have caught up
and hold and have marked everything older. The model loses a write without either condition (`without-spare-needs-*`). Otherwise the successor is awaited. So at 2+1 it always is.
The model's walks found that this release is safe but not free: the silent member may stay blank for a write that was under way, and a disk that is wiped before that write is settled then strands it.
At 1+2 it needs no write: that member and the wiped one are both blank, which leaves no witness set, and the group stalls though the third has every byte.
That was so with the timer too. So S4 is not claimed for a disk that is wiped between the release and the group's healing.

## The rules

A blank member knows nothing. It counts in a witness set only because it is the group's one loss, so that no other disk is old.
A seat that changes hands is no loss. So wherever a replacement would count as blank, it is **waiting** instead, and counts for
nothing. Only evidence ends the wait, never time: each former has been removed by the operator, or has handed over
all that it has. Meanwhile it copies their fragments of unmarked records. For a record that it is so **entrusted** with, it is a source, but neither a holder nor a lacker,
however long that takes to decide. So the former can be let go, and follow a lost member. A compaction is the exception: a blank or entrusted member
counts against one when all n have answered and none is waiting. That is safe because a compaction's mark holds only in its own epoch. After the wait an unmarked compaction that was not
copied does not keep a former that is needed as a spare, if at most m seats are lost or changing hands. The former of a member that is merely
silent is let go only if k > 1, m > 1 and every other member has caught up and holds everything.

So a silent former beside a member that has lost its staged fragment, as with an old disk, can leave a write **in doubt**: k - 1 members hold it, and the former and an old disk may have completed it.
Reads of its bytes wait, and so do its dead writer's locks and permits. When a size needs it, a member extends the file over it with an empty record, and so it does over a write that a full disk keeps from
being filled in. It first stores the fact that the new bytes are **unwritten**: if the write is dropped, reading them fails, and no compaction takes them for a hole. At 1+2 the group has no witness set
at all, and every call waits. `status` names the former, or a member that no spare can replace, as **awaited** (`awaited` in `meta/src/cluster/reconciler.rs`).
[testing/model/](../testing/model) checks these rules.

Only an operator makes a disk lost (`meta/src/cluster/retire.rs`):

| event | what follows |
|---|---|
| A new id registers at a known address | The old server is **displaced**, which is no more than silent. The new one is a **stand-in** until the old is removed. A group seats one stand-in at most, and none while it has no witness set. |
| `server remove` | Its groups get new epochs. It is accepted only if, in each, m other members have caught up and marked every earlier write, and k of those lack nothing. Its seat then counts as blank, even with no successor. |
| `server remove --force` | Where that check fails, the descriptor says so. Such seats count toward a fence, and a member is caught up once it has heard all that are left. If disks that go back later make more than k seats empty, it waits for `server accept`. The server's word is never used again in those groups. A group with no other member to go on from is left as it is. |
| A server finds that a group no longer names it | It keeps the shard until the service says that the group is whole, or that k members are and it is the only spare. |

A rebuild starts only where it leaves a twentieth of the disk free, unless writes wait for it, and only rescues heal beyond that, until a fortieth is left.
