"""A process asks `access` whether it may write an immutable directory, by a path that has `..` below /proc/self.

Control: it asks by the plain path.
"""

import os

from cluster import Cluster, run
from jobs import Job
from verdict import CONTROL, conclude

directory = Cluster(4).launch().mount("mount") / "directory"
directory.mkdir()
run("chattr", "+i", directory)
path = directory if CONTROL else f"/proc/self/../..{directory}"
is_writable = Job(lambda: os.access(path, os.W_OK)).outcome()
conclude(is_writable is True, f"access calls an immutable directory writable: {is_writable}")
