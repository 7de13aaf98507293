# How a mount reaches itself

## The problem

FUSE has no message for several things that the kernel must do, such as to take a smaller size. So the daemon makes calls on its own mount, and it found that by the mount point.
Once the mount had been detached (`umount -l`), moved or covered, each of those places had its own way of going without. Some refused the call. Others gave zeros, an old size, or a lock that seemed taken (K1, D13, C12).

## Options

| option | outcome |
|---|---|
| Keep a descriptor of the root | Every `umount` fails as busy. |
| Keep a private clone (`open_tree`) | `umount` succeeds, and the clone still reaches the files. But the clone keeps the superblock, and so the daemon, alive. To drop it one must know that nobody else uses the file system, and the daemon is told of no working directory, nor of a bind mount in another namespace. Dropped too soon, it brings the old cases back for containers. Not built. |
| Mount the superblock again when it is needed | Chosen. The kernel finds a `fuseblk` superblock by its device, and from Linux 5.15 any FUSE superblock by its connection. Nothing is held, so `umount` is as it was. |

A second mount and its release took 0.23 ms (mean of 100, Linux 7.3). It also takes the superblock's lock, which a `syncfs` holds while it waits. So the mount point is tried first.

The second mount can never make a new superblock, because it offers the kernel no unused connection. The daemon keeps its loop device open, so that the number is not given to another mount.

## What is refused

An ordinary user may not mount. On a user's own mount that has been displaced, every call that needs the way fails with `ENOTCONN`, and the log says why. That is decided in one place, `fuse/src/kernel/root.rs`.
