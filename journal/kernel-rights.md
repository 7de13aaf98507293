# Rights that the kernel judges by itself

Four answers can be wrong, and none is fixed. This comes from reading `fs/fuse` and `fs/posix_acl.c` of Linux 6.12. Nothing below was built or run, and later kernels were not read.

| answer | cause | possible fix |
|---|---|---|
| An old ACL from `fgetxattr` | `__get_acl` returns its cached copy, which has no time-out. | Invalidate the inode before each reply with an ACL, or with "none". That removes the sentinel under which the reply would be cached. It costs a request at every check by a non-owner, and voids attributes that are on their way. |
| `access` ignores `+i` and root-squash | With `default_permissions`, `fuse_permission` calls `generic_permission` and never sends `FUSE_ACCESS`. Nothing in `fs/fuse` sets `S_IMMUTABLE`. | Mount without that option ([acls.md](acls.md) has the objections), or fail the `GETATTR` of a caller that `/proc` shows in `access`. |
| `statx` ignores `+i` | Nothing in `fs/fuse` fills in `stat->attributes` or its mask, so the flag is reported as unsupported. | None in the mount. |
| `O_PATH` passes a squashed root through | The lookup succeeds, and only the thread's next request about that node fails ([confined-mounts.md](confined-mounts.md)). `O_PATH` sends none. | Fail the lookup itself on kernels that then keep the name. |
