"""A program's msync fails during an outage, and it closes its file. Somebody on its node has that open for reading.

Control: nobody else has the file open.
"""

import os

from failed_msyncs import Stage, open_and_map, succeeds
from verdict import CONTROL, comes_true, conclude

stage = Stage()
if not CONTROL:
    os.open(stage.here, os.O_RDONLY)
fd, pages = open_and_map(stage.here)
pages[:3] = b"new"
stage.fail_msync(pages)
pages.close()
succeeds(lambda: os.close(fd))
has_died = comes_true(lambda: stage.cluster.processes["here"].poll() is not None, 10)
conclude(has_died, f"the mount has {'' if has_died else 'not '}died")
