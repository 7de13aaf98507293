"""The rest of UG5. An entry is given a day by a later setting on its subdirectory. That setting is then turned off or shortened, or the
directory is removed. None of those may take time from what is in the trash.

Control: the settings and directories stay.
"""

import os
import time

from cluster import Cluster
from runbook import must, read, save, tool
from verdict import CONTROL, conclude

mount = Cluster(4).launch().mount("a")
must("trash", "set", mount, "--keep", "10s")
cases = ["off", "shorter", "removed"]
for case in cases:
    (mount / case).mkdir()
    save(mount / case / "result", b"r")
    os.unlink(mount / case / "result")
    must("trash", "set", mount / case, "--keep", "1d")
if not CONTROL:
    must("trash", "set", mount / "off", "--off")
    must("trash", "set", mount / "shorter", "--keep", "5s")
    os.rmdir(mount / "removed")
time.sleep(25)
for case in cases:
    print(tool("trash", "restore", mount / case / "result"))
lost = [case for case in cases if read(mount / case / "result") != b"r"]
conclude(bool(lost), f"the entries that have expired early: {lost}")
