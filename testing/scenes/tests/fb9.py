"""An msync fails in an outage. Afterwards the program stores to another record of that page. Another node then writes and
syncs the first record.

Control: the other record is in the next page.
"""

import os

from failed_msyncs import Stage, open_and_map, succeeds
from jobs import save
from verdict import CONTROL, conclude

OTHER = 5000 if CONTROL else 1000
stage = Stage()
fd, pages = open_and_map(stage.here)
writer = os.open(stage.there, os.O_RDWR)
pages[:4] = b"mine"
stage.fail_msync(pages)
pages[OTHER : OTHER + 4] = b"next"
save(writer, b"them")
found = os.pread(writer, 4, 0)
conclude(found != b"them", f"right after it synced b'them', the other node read {found}; msync succeeds: {succeeds(pages.flush)}")
