"""Two of ten servers at 1+2 share a group, and are lost for good. Every file must be readable once they are removed.

Control: one is lost.
"""

import os

import three_copies
from verdict import CONTROL

cluster, mount = three_copies.launch(10)
members = cluster.create_in_one_group(mount / "file0")
files = {f"file{number}": os.urandom(5000) for number in range(64)}
for name, data in files.items():
    three_copies.write(mount / name, data)
three_copies.lose_and_read(cluster, members[: 1 if CONTROL else 2], files)
