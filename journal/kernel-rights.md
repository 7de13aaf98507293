# Rights that the kernel judges by itself

## The problem

Reading `fs/fuse`, `fs/namei.c` and `fs/posix_acl.c` of Linux 6.1 and 6.12 showed four suspect answers. The tests run on 7.3, and a few of their cases on 6.1.

| answer | cause |
|---|---|
| An old ACL from `fgetxattr`, or from a path that ends in no lookup | The kernel's copy has no time-out. The mount also answered "none" from memory, as if a `GETATTR` had just come. |
| `access` ignores `+i` and root-squash | With `default_permissions`, `fuse_permission` calls `generic_permission` and never sends `FUSE_ACCESS`. Without that option, FIFOs, sockets and `..` would go unjudged. |
| `O_PATH`, `chdir` and `..` pass a squashed root through | The lookup succeeds, and only the thread's next request about that node fails ([confined-mounts.md](confined-mounts.md)). These send none. |
| `statx` does not show `+i` | No wrong answer: the bit is missing from `stx_attributes_mask` too, which statx(2) defines as "not supported". A test checks that. |

## ACLs

**The kernel may keep an ACL only where it may keep the attributes.** That is a directory under a lease, which a recall or the watchdog already invalidates. Elsewhere it must not cache the reply.

| option | verdict |
|---|---|
| Invalidate the inode before every reply, which removes the sentinel under which the reply would be cached | Not built. It ends the lifetime of each walk's first directory, and makes the kernel drop other calls' attributes at every open by a non-owner. |
| Answer a permission check with `EAGAIN` if there is no ACL | Chosen. Errors are not cached, and `acl_permission_check` takes this one as "go by the mode". |
| Invalidate before the remaining replies | Chosen: real ACLs, `getxattr`, and untraced callers. |

A check and a `getxattr` send the same request, so the mount looks in `/proc`. We first hoped that the thread's previous request would tell. But `fstat` and then `fgetxattr` look just like one check, and another node can change the ACL in between.
So without a lease, a `getxattr` costs a question to the service, and so does an untraced caller's check of an inode that it does not own.

An invalidation drops the replies that are on their way, and their callers then go by the old mode or size. Opens also assume that a closed file's replies are taken.
So when attributes have changed near an invalidation, both sides first wait for a `stat` of the mount's own, as was already done for files with writers.

## `access` and a squashed root

An immutable directory gets no lifetime, and nor does any on a squashing mount. So a `GETATTR` precedes each check, and its error becomes the call's. The mount looks at the call only for an immutable inode or for uid 65534.

A directory gets the same request when a path merely passes through it. So if it would be refused, the mount follows the caller's path itself, and judges where that ends.
It goes name by name, because `/` and `/proc/self` must be the caller's. It takes the caller's ids, because otherwise the errno would reveal names in private directories. As after any `setfsuid`, the daemon's core dumps then depend on `fs.suid_dumpable`.
A review found that the first version still went through other users' links in `/proc`, since `setfsuid` leaves `CAP_SYS_PTRACE`. The walk now ends at such a link, and the kernel refuses it.
A second review reproduced two more faults. Through an overlay with the mount as a layer, the walk waited for the caller's own lookup until the deadline, so it now takes only cached steps on an overlay.
And `/proc/self/../..` led to the mount's own root, which showed whether names exist that the caller's mounts hide. At both places the walk then gave up, which was [K12](bugs/K12-access-ignores-an-immutable-flag.md).

We did not fail a squashed root's lookups, because Linux 6.1 then drops the name under other users. That is done only for an untraced caller, for whom nothing else works.

## Cost

FUSE requests per `stat("a/b/c/d/f")` from the mount's root, on Linux 7.3 in a virtual machine. `strace` counted the daemon's reads of `/dev/fuse` over 200 calls. Times were not measured.

| mount | caller | before | after |
|---|---|--:|--:|
| `--trust-clocks` | owner | 6 | 6 |
| | owns nothing | 11 | 11 |
| | the same, with ACLs | 15 | 11 |
| no flag | owner | 11 | 11 |
| | owns nothing, with or without ACLs | 16 | 16 |
| `--trust-clocks --root-squash` | owns nothing | 11 | 16 |
| | the same, with ACLs | 15 | 16 |

With no lease, each of a non-owner's five requests for an ACL now also reads `/proc`.

The tests caught two mistakes in the first version. `check_access` let root pass without a look at the flag. And the walk with the caller's ids could not enter `/proc/self/fd` of a process that had changed its user.

## Proof for what is left

A second reader has checked this.

An untraced caller's `access(p, W_OK)` and its `stat(p)` send the same requests: the walk, and then a `GETATTR` with the same node, ids and flags. `fuse_permission` does not pass its mask on.
`stat(p)` must succeed with the true mode, so the mount must give the same reply to both, and `generic_permission` then decides from that reply alone.
No field of it sets `S_IMMUTABLE` or takes away `CAP_DAC_OVERRIDE`. A non-owner's check also asks for the ACL, but so does that of an open for reading, which must succeed.
The same holds for a squashed root's `chdir(p)` and `p/..`, whose only request is that `GETATTR`. To refuse these calls would refuse every `stat` and read of such an inode.
