"""One node. An msync fails in an outage. The program goes on with small writes elsewhere in the file, and later tries msync
again. Nobody else has written, so that must succeed.

Control: it makes no such writes.
"""

import os
import time

from failed_msyncs import Stage, open_and_map, succeeds
from jobs import save
from verdict import CONTROL, conclude

stage = Stage()
save(os.open(stage.here, os.O_WRONLY), b"o" * 409_600)
fd, pages = open_and_map(stage.here)
pages[:4] = b"mine"
stage.fail_msync(pages)
for offset in range(8192, 0 if CONTROL else 409_600, 100):
    os.pwrite(fd, b"w" * 100, offset)
time.sleep(30)
synced = succeeds(pages.flush)
found = os.pread(os.open(stage.there, os.O_RDONLY), 4, 0)
conclude(not synced or found != b"mine", f"msync on the healthy cluster succeeds: {synced}; the file has {found}")
