"""A truncate of a file was once killed. Later an msync fails in an outage, and the program starts over: it empties the file
with a truncate that succeeds, writes it again and calls fsync. That must succeed.

Control: the first truncate was not killed.
"""

import mmap
import os
import signal
import time

from failed_msyncs import SIZE, Stage, open_and_map, succeeds
from jobs import FORK, Job, read
from verdict import CONTROL, conclude, inconclusive

stage = Stage()
truncater_id = FORK.RawValue("i")


def open_to_truncate() -> int:
    truncater_id.value = os.getpid()
    return os.open(stage.here, os.O_RDWR)


def view() -> mmap.mmap:
    pages = mmap.mmap(os.open(stage.there, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    assert pages[SIZE - 1] == 0
    return pages


# The cut waits 2 s for a paused reader, so the kill comes after the commit.
truncater, viewer = Job(lambda fd: os.ftruncate(fd, SIZE - 1), open_to_truncate), Job(lambda _: None, view)
stage.cluster.processes["there"].send_signal(signal.SIGSTOP)
truncater.go()
time.sleep(1)
if not CONTROL:
    os.kill(truncater_id.value, signal.SIGKILL)
if (end := truncater.outcome()) != (None if CONTROL else "SIGKILL"):
    inconclusive(f"the truncate gave {end}")
stage.cluster.resume("there")
viewer.go().outcome()
os.truncate(stage.here, 2 * SIZE)

fd, pages = open_and_map(stage.here)
pages[:4] = b"mine"
stage.fail_msync(pages)
os.ftruncate(fd, 0)
os.pwrite(fd, b"an", 0)
synced = [succeeds(lambda: os.fsync(fd)) for _ in range(3)] + [succeeds(lambda: os.close(fd))]
conclude(not all(synced), f"the file has {read(stage.there, 9)}, and whether three fsyncs and close succeeded: {synced}")
