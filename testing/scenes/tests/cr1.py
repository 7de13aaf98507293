"""Two disks go back to just before a truncate. Control: they stay current."""

import os

from old_disks import OLD, try_to_undo

try_to_undo("a truncate to 8 bytes", lambda fd, _: os.ftruncate(fd, 8), OLD[:8])
