"""Three processes have each written 1 KB of a file, at offsets of their own. One sets `ulimit -f` to 1 GiB, turns O_APPEND on and writes a byte.

Control: it is the only writer.
"""

import fcntl
import os
import resource
import signal

from cluster import Cluster
from jobs import Job
from verdict import CONTROL, conclude


def append_under_a_limit(fd):
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 30, 1 << 30))
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)
    return os.write(fd, b"y")


def writer(offset):
    def prepare():
        fd = os.open(log, os.O_WRONLY | os.O_CREAT)
        os.pwrite(fd, b"x" * 1000, offset)
        return fd

    return Job(append_under_a_limit, prepare)


log = Cluster(4).launch().mount("mount") / "log"
writers = [writer(1000 * number) for number in range(1 if CONTROL else 3)]
outcome = writers[-1].go().outcome()
conclude(outcome == "SIGXFSZ", f"an append of one byte to a few KB gave {outcome}")
