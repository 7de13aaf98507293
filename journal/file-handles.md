# File handles

## The problem

An NFS server names files by handles. Ours went stale as soon as the kernel forgot the inode, because the mount did not offer `FUSE_EXPORT_SUPPORT`. File ids are never reused, so a handle needs no table: the mount only has to answer a lookup of `.` by id.

## Directories

The kernel must find a directory's path before it uses its handle.

| option | verdict |
|---|---|
| Leave it to the kernel, which looks up `..`, and lists each parent to learn the name | Built first, and it passed our own tests. NFS-Ganesha then got `ESTALE`. Each open of a directory takes a [guard against `flock`](directory-locks.md), which needs that directory's path, and the parent had none yet. It also lists a whole parent for one name. |
| **The mount walks to the directory before it answers** | It is the walk that follows another node's rename, so it takes the leases on those places too. |

The mount opens handles itself, to reach inodes that the kernel has. Those calls are still refused for a forgotten inode, so that they never wait for the service.

## Mounts of a subdirectory

A check in the lookup of `.` is not enough. If the kernel still has the inode, it asks nothing, and a file that was moved out would stay within reach for as long as memory lasts.

| option | verdict |
|---|---|
| Recall each file's place, as for directories | A lease for every file that the kernel knows |
| Ask the service at each open | One more request for each file, on every such mount, with or without NFS |
| **Ask unless a name has led to the file in the last second** | A call by path has just looked it up, so it pays nothing. A handle pays one request a second. |

The price is that an `O_PATH` descriptor of a file that was moved out gives `ESTALE` too, and so does opening it again through `/proc`.

## What is left

Ganesha's handles include the mount's device number. With the same number they outlived two restarts of the mount and of Ganesha, and with another they were stale. FUSE lets a mount choose neither that number nor `f_fsid`.
The machine's kernel had no NFS server or client. libnfs's `nfs-cp` fails to write over NFS 4, to ext4 too, so that was tried with one small write.
