# Read-only, subdirectory and root-squashed mounts

## The problem

The kernel's own means do not hold here. `ro` and bind mounts do not stop ioctls or the ids inside a virtual attribute, and the kernel has no root-squash.
Commands keep being added to those channels, so each rule is applied at one point that new code cannot pass by.

| rule | where | instead of |
|---|---|---|
| Read-only | The client's link to the service, by `Request::modifies`. The match is exhaustive, so a new request must be classed. | A check in each of the mount's operations |
| Subdirectory | Where a node becomes a file id: node 1 is the subdirectory. Ids that users send are checked by their ancestry. | A path, which a rename would redirect |
| Root-squash | Where a request becomes a `Caller` | Where credentials are made, which would miss each test of `uid == 0` |

## What the kernel made harder

- **The mount pretends to write.** It opens a file for writing to break `F_SETLEASE`, and unlinks an impossible name to wait for a directory's lock. A read-only superblock refuses both.
  So only the mount point is read-only, and those jobs use an unattached, writable mount. The first version mounted writable and then marked the mount point, which fails if a program has begun a write in between. It now mounts read-only and then makes the superblock writable.
- **The kernel lets root search any directory**, so the mount judges a squashed root's lookups. But an error from a lookup makes Linux 6.1 drop the name (7.3 keeps it), which would break `getcwd` for a job that works below it. So the name is given, and that thread's next request about it fails.
  A program can get around this with `O_PATH`, and the service still judges its open. Root could as well become the owner.
- **A directory that is moved out** is found when its place is recalled, since its way up no longer meets the subdirectory. What lies below it is not recalled, so the mount then checks each known directory again at its next use.

## `df -l`

Coreutils takes a source with a colon for a remote one. A mount on a loop device must be given a path to that device, and the table of mounts shows that path.
So the mount passes a relative one, `stripeline:`, from a thread whose working directory has a link of that name.
