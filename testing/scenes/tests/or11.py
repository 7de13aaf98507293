"""Raising --keep does not save what is in the trash if the time has been shortened in between.

Control: it is not shortened.
"""

import os
import time

from cluster import Cluster
from runbook import must, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a")
must("trash", "set", mount, "--keep", "40s")
save(mount / "results", b"r" * 5000)
os.unlink(mount / "results")
if not CONTROL:
    must("trash", "set", mount, "--keep", "0")
said = must("trash", "set", mount, "--keep", "30d")
time.sleep(45)
restored = tool("trash", "restore", mount / "results")
conclude(restored[0] != 0, f"45 s after the deletion: {restored[1]}")
