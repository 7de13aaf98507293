"""A mapping's write-back fails in an outage. When the cluster is healthy again, the program stores its whole result again
(some of it the same values), unmaps and closes. All of it should reach the file.

Control: there is no outage.
"""

import os

from failed_msyncs import Stage, open_and_map, succeeds
from verdict import CONTROL, conclude

stage = Stage()
fd, pages = open_and_map(stage.here)
pages[:8] = b"step0001"
pages.flush() if CONTROL else stage.fail_msync(pages)
pages[:8] = b"step0002"
pages.close()
closed = succeeds(lambda: os.close(fd))
found = [it.read_bytes()[:8] for it in (stage.there, stage.here)]
conclude(found != [b"step0002"] * 2, f"b'step0002' was stored on a healthy cluster and unmapped; the nodes read {found}; close succeeds: {closed}")
