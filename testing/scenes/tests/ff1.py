"""An msync fails in an outage. Afterwards the program stores its whole record again, with mostly the same values. Another node
writes other bytes of that page. The program then unmaps and closes the file.

Control: no other node writes.
"""

import os

from failed_msyncs import Stage, open_and_map, succeeds
from jobs import Job, read, save
from verdict import CONTROL, conclude

stage = Stage()
neighbour = Job(lambda _: save(os.open(stage.there, os.O_WRONLY), b"other", 2000), lambda: None)
fd, pages = open_and_map(stage.here)
pages[:8] = b"step0001"
stage.fail_msync(pages)
pages[:8] = b"step0002"
assert CONTROL or neighbour.go().outcome() == "saved"
pages.close()
is_closed = succeeds(lambda: os.close(fd))
found = [read(file, 8) for file in (stage.there, stage.here)]
conclude(found != [b"step0002"] * 2 or not is_closed, f"the nodes read {found}; close succeeds: {is_closed}")
