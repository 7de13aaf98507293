"""After a restore, a used-up limit on / or root keeps fsck from making lost+found.

Control: no limit.
"""

from cluster import Cluster
from runbook import backup, must, restore, save, tool
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
mount = cluster.mount("a")
path = mount / "f"
save(path, b"x")
if not CONTROL:
    must("quota", "set", "--dir", mount, "--files", "1", cwd=mount)
file = backup()
must("quota", "set", "--dir", mount, "--files", "none", cwd=mount)
save(mount / "new", b"n" * 5000)
restore(cluster, file)
said = tool("fsck")
conclude(said[0] != 0, f"fsck: {said}")
