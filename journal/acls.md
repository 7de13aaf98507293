# POSIX ACLs

## The problem

`setfacl` failed, so a project directory could have only one group, and `cp -a` and `rsync -aA` of a file with an ACL reported errors.
Permissions are judged in three places: the service's apply step, a mount's opens from its cache, and the kernel, which alone judges the search of a directory.

## Storage

| option | verdict |
|---|---|
| Two ordinary extended attributes | Every `chmod` must rewrite one. The name cache keeps only their absence, so each check of an inode with an ACL would be an RPC. |
| A row with only what the mode cannot say, sent inside each `Inode` | Chosen. `chmod` is unchanged, and the cache's recalls cover ACLs with no new rule. Two flags say whether there is a row. |

The judging functions take a `Protection` and no longer `Attributes`, so a check that forgets the ACL does not compile.
The limit of 250 names keeps an inode's ACLs within the 4 KiB that a link's target may already take in a listing or a cache.

The other readers of a mode needed no change. `only_owner` and the inheritance of buffering go by the owner. `lost+found` needs group and other bits of 0, which is an empty mask.
One did: a new mask can let the group run a set-gid file, so `SetAcl` excludes other writers as `chmod` does.

## The umask

It must be ignored under a default ACL. If the mount decided that, a file made just after `setfacl -k` on another node would get mode 0666.
So the service decides, and the umask travels in the upper half of the command's varint mode, where old commands have zeros.

## What the kernel costs

With `FUSE_POSIX_ACL`, the kernel asks for the ACL of each inode that the caller does not own, and forgets it at the next lookup. Names have no lifetime here, so that is every walk.
These are replies per `stat("a/b/c/d/f")` from the mount's root, with trusted clocks on Linux 7.3. Times are the least and the median of five medians of 1,000 calls, from a debug build at a load average of 41 on 32 cores, so trust the counts.

| caller | before | after | before, µs | after, µs |
|---|--:|--:|--:|--:|
| owns everything | 6 | 6 | 79; 128 | 83; 101 |
| owns all but the root | 6 | 7 | 92; 138 | 109; 128 |
| owns nothing | 6 | 11 | 76; 106 | 114; 146 |
| owns nothing, four directories with ACLs | | 15 | | 185; 243 |

None of these requests is an RPC. "None" is answered on the thread that read the request, from the attributes that the kernel was last given. We found no way to avoid the request itself:

| idea, not built | why not |
|---|---|
| Give names a lifetime | To take one back needs its directory's lock, which a call that waits for another mount may hold. |
| Clear the group bits in lookups, so that the kernel skips the ACL | `stat` of a directory would show that mode. |
| Judge in the mount, without `default_permissions` | The `GETATTR` before each step is what confirms the cache and follows moved directories. A refused lookup also makes the kernel drop the name. |
| A `noacl` option | The kernel would give the owning group the mask's right to search. |

## Old answers in the kernel

The kernel forgets an inode's ACL before it sends a `GETATTR`, and not when the reply comes. In between, a slower call could put an old ACL back.
Two rules first covered that: no lifetime for a directory with an ACL, and a touch by the mount's own thread when an inode got its first. They left `fgetxattr` stale.
[One rule](kernel-rights.md) has replaced them, and has newer counts.

## Checks

`acl_oracle.py` makes random calls as random users on tmpfs and on two mounts. The kernel refuses first, so that cannot find a service that allows too much. A second test compares the service's verdicts with `access(2)`.
