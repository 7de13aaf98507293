"""Two of a file's three copies are lost for good. The operator must be able to make the third readable.

Control: one is lost.
"""

import os

import three_copies
from verdict import CONTROL

cluster, mount = three_copies.launch(7)
members, data = cluster.create_in_one_group(mount / "file"), os.urandom(1 << 20)
three_copies.write(mount / "file", data)
three_copies.lose_and_read(cluster, members[: 1 if CONTROL else 2], {"file": data})
