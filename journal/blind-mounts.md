# A blind mount's size is far, or follows the file's end

## The problem

The kernel places an append, ends a copy and counts a lock's `SEEK_END` by its own size. Root's mount on the host corrects that, because it sees the call and can hold reads. A mount in a container, or a user's own, is *blind*.
It relied on the [far size](far-size.md). But the size must be near beside `O_APPEND`, pages, a seek, a resize or `ulimit -f`, and then nothing kept it true. Independent testing lost a synced append that way
([EX5](bugs/EX5-unseen-append-lands-in-the-middle.md)), and got wrong answers (EX7, KE8, D70).

## The options

| option | verdict |
|---|---|
| Refuse the open that would share such a file with another node's writer | Not built. It forbids `tail -f` beside `>>`, `numpy.memmap` on two nodes, and MPI-IO under `ulimit -f`. |
| Refuse each request that may have gone by an old size | Kept only for when other nodes have stopped waiting. Open MPI repeats no call ([D40](bugs/D40-overwrites-were-interrupted.md)), and a copy sends no request. |
| Keep the size far beside `O_APPEND` too | Not built. Every `ftell` on a log would give 6 EiB. |
| **Push the size**, with the watch that mappings already had | Kept (`fuse/src/kernel/size/blind.rs`). [D13](bugs/D13-kernel-answers-from-its-caches.md) had taken it out because it gave splices zeros, so [EX6](bugs/EX6-unseen-splice-gives-zeros.md) was fixed with it. No message is new. |

## What a push must not break

- **A plain write at an old size** looks like an append. Ranks write at exactly the offsets where others have ended. So after a raise the mount takes the inode's lock once, and then forgets the older sizes.
- **Ranks under `ulimit -f`** would wait for every other node at every write. We first had growth from elsewhere make the size far, which [killed a lone writer](bugs/BX1-limited-writer-gets-sigxfsz.md). A node's only writer now pays that wait.
- **Two appenders** would wait for each other, because no raise may come between the pieces of an append. Raises are now held back only once the append has its turn from the service.

## What we got wrong

- The first build lowered the size at once after a truncate. An appender then got `EBUSY`, because its pieces are known by that size. The mount now lowers it only while it has the inode's lock.
- It served a last page only if no larger size was on its way. But a store that has moved the size goes on to wait for that very page, so a splice hung beside a local truncate. After eight tries the mount now looks at the kernel's size.

## Cost

Not measured against the old build. Each write that extends a file, and each truncate, waits for every blind node on which that file's size is near, and for 2.2 s if one has gone silent. The usual case is a log that several such nodes have open with `>>`.
On a blind mount, an open with `O_APPEND`, a seek to the end, a resize and a first splice each take one more measure.
