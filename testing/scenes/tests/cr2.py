"""Two disks go back to just before a write that one node has closed and another synced. Control: they stay current."""

import os

from old_disks import NEW, try_to_undo


def close_and_sync_elsewhere(fd: int, elsewhere: int) -> None:
    os.pwrite(fd, NEW, 0)
    os.close(fd)
    os.fsync(elsewhere)


try_to_undo("a write that another node has synced", close_and_sync_elsewhere)
