"""Two disks go back to just before a synced write. Control: they stay current."""

from jobs import save
from old_disks import NEW, try_to_undo

try_to_undo("a synced write", lambda fd, _: save(fd, NEW))
