# Caching names

## The problem

A `stat` four names deep took nine requests from the kernel, five or six to the leader in a row, and a look at the caller in `/proc` for each. A job's start is mostly such calls. Any cache had to give exactly what the service would.

## Decisions

| question | kept | not kept |
|---|---|---|
| When is a cache recalled? | Before the commit. | Afterwards, as for a directory's place. A third node could see the new value, tell the holder, and the holder then see the old. |
| Which inodes will a change touch? | The leader looks, and `apply` refuses the command if it would touch others. | A lock on each name at the leader. It would serialize a thousand creates of one checkpoint. |
| How long can a dead holder delay a change? | A term of 3 s, renewed only while calls come. | The client's lease of 15 s. |
| What about clocks that can stop? | The same protocol with no term. An idle mount is such a client too, so there is one path. | Leases that end only by acknowledgement. A dead machine would block a directory. |
| What does a reply cache? | What the leader reads in one step after it has served the request. So reads and changes of every kind fill the cache in one way, at the price of a second read of the tables. | Deriving entries from each kind of reply. |

A first draft of the model failed. It let a reply from the old leader fill the cache after the mount's own change had been answered by the new one. An error now voids every earlier request.

## Names in the kernel

The kernel gets no lifetime for names. `FUSE_NOTIFY_INVAL_ENTRY` takes the directory's lock, so two nodes that change one directory would wait for each other. Waiting a short lifetime out is not exact either: `fuse_dentry_revalidate`
starts it when the caller next runs, which on a busy node can be after the wait. Attributes have neither fault, because their notification takes no lock and voids a reply on its way.
So `READDIRPLUS` would save nothing, and the mount's own listings bring the inodes instead. [A second look](cost-of-names.md#lifetimes-in-the-kernel) came to the same end.

## One confirmation for each call

Without a term, a lookup rides on the confirmation for its directory's mode, so a path costs one for each inode. One for the whole call would need to know where a call begins. But a request for attributes after a lookup is the same whether the call goes on,
or has ended (`O_PATH`, an error, a mount point) and the next has begun. `/proc` shows the same line for a call that is repeated.

## Opens that commit nothing

The first design opened a cached file with no hold, and took one at a recall. It was not built. A mount that falls silent goes on reading, since reads ask nothing of the service. Either those reads would wait, or no other node could ever again buffer
writes to a file that the mount might have open. After an election, that is every file.

Spare holds keep the service's knowledge whole. Their price is that a mount which dies leaves up to 1,024 more files marked as abandoned, so files in buffered directories get none.

## Figures

Files a second, with 24 servers and 16 mounts on 8 cores of a busy virtual machine. Each cell is the range of three runs, made in turn with the others. The machine's load moved the same build by up to four times, so only large ratios mean anything.
The new build also has [sizes in inodes](closed-sizes.md) and fewer polls, and what each gains alone was not measured. Its first run was before the last two fixes below. Only the mounts were given the flag.

| | make | list | read | stat again | remove |
|---|--:|--:|--:|--:|--:|
| 16 mounts: `60e3e56` | 110 to 232 | 432 to 1,189 | 137 to 276 | 655 to 1,460 | 414 to 870 |
| the cache | 117 to 325 | 500 to 1,599 | 153 to 464 | 681 to 1,869 | 346 to 798 |
| with `--trust-clocks` | 299 to 445 | 7,462 to 13,764 | 1,010 to 1,121 | 6,238 to 28,176 | 817 to 1,934 |
| one mount: `60e3e56` | 16 to 68 | 77 to 204 | 23 to 70 | 101 to 197 | 45 to 147 |
| the cache | 24 to 83 | 98 to 243 | 31 to 100 | 106 to 254 | 65 to 153 |
| with `--trust-clocks` | 52 to 142 | 1,219 to 3,853 | 185 to 318 | 4,012 to 10,907 | 120 to 291 |

Without trusted clocks the cache gains little, and in one of the three runs it was twice as slow. A confirmation costs what a question did, and a path needs as many. The next thing to try is to confirm only at the mount's root when the caller's path is absolute,
which needs a look at the caller, and care for bind mounts.

## A job's start

64 ranks on each of 64 mounts made 254,000 `stat`s and opens of 100 files, on the same 8 cores. The first build had not finished after 35 s, in three tries. Each rank committed its own open, and spare holds ran out before the next rank came.
With one open for all of a node's ranks, and spare holds that last while it is busy, it took 8.7 s and 7.8 s. A million calls took 32 s. That build also has smaller futures: copying them had been 17% of the mount's time in a cached `stat`.

## The rules

| event | rule |
|---|---|
| A request that the cache cannot answer | Its reply brings entries and their leases, and all the client's recalls. A listing comes with its inodes. A reply that a later one has overtaken fills nothing. |
| An answer from the cache | It needs a **term**: the 3 s after a request was sent, on a client that trusts its clocks. A long poll renews it while calls come. With no term, the client first **confirms** the cache by fetching its recalls. |
| A change | It is admitted, which recalls its inodes and keeps new leases away. It is committed once each holder has acknowledged, or its term has run out. It is refused and sent again if it would by then touch another inode, or has waited so long that its caller may be dead. |
| A client's own change | The client **suspends** the inodes, and keeps their leases. The reply brings them up to date, and any other outcome drops them. |
| An inode is recalled again and again | It gets no lease for a while, which doubles from 4 ms to 1 s. |
| A new leader | A client drops its cache before it claims anything. No inode changes until all have claimed, or a term has passed. |
| A client has over 65,536 leases, or its share of 4 million | Its oldest quarter is recalled. |
