"""An msync fails in an outage, and another node writes those bytes, so the page is lost. The program empties its file,
and lengthens it again.

Control: it has not repeated its msync before that.
"""

import os

from failed_msyncs import SIZE, Stage, open_and_map, succeeds
from jobs import save
from verdict import CONTROL, conclude

stage = Stage()
fd, pages = open_and_map(stage.here)
pages[:4] = b"mine"
stage.fail_msync(pages)
save(os.open(stage.there, os.O_WRONLY), b"them")
assert CONTROL or not succeeds(pages.flush)
os.ftruncate(fd, 0)
os.ftruncate(fd, SIZE)
is_sound = succeeds(lambda: os.fsync(fd)) and pages[:4] == bytes(4)
conclude(not is_sound, f"whether fsync succeeds and the page is empty: {is_sound}")
