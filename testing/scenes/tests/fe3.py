"""The rest of FC9. Entries are given a day by a later setting on a directory above them. Then a directory between gets a shorter
setting, or is moved out. Neither may take time from what is in the trash.

Control: nothing changes after the day is set.
"""

import os
import time

from cluster import Cluster
from runbook import must, read, save, tool
from verdict import CONTROL, conclude

mount = Cluster(4).launch().mount("a")
must("trash", "set", mount, "--keep", "10s")
paths = {case: mount / case / "sub/result" for case in ["nearer", "moved"]}
for case, path in paths.items():
    path.parent.mkdir(parents=True)
    save(path, b"r")
    os.unlink(path)
    must("trash", "set", mount / case, "--keep", "1d")
print(tool("trash", "list", mount))
if not CONTROL:
    must("trash", "set", mount / "nearer/sub", "--keep", "5s")
    os.rename(mount / "moved/sub", mount / "sub")
    paths["moved"] = mount / "sub/result"
time.sleep(25)
for path in paths.values():
    print(tool("trash", "restore", path))
lost = [case for case, path in paths.items() if read(path) != b"r"]
conclude(bool(lost), f"the entries that have expired early: {lost}")
