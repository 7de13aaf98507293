"""A node is paused while the metadata is restored. An old shell there then makes a new file in an older directory, deletes it and asks
`trash restore` for it. That only makes a new name.

Control: the nodes are only restarted.
"""

import signal
import subprocess
import time

from cluster import BINARY, Cluster
from runbook import backup, must, restore
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
a = cluster.mount("a")
(a / "t").mkdir()
must("trash", "set", a / "t", "--keep", "1d")
script = f"read go; cd {a} && echo 1 >t/f && rm t/f && {BINARY} trash restore t/f 2>&1"
old = subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
time.sleep(2)
file = backup()
cluster.pause("a")
time.sleep(27)
if CONTROL:
    cluster.kill(*cluster.daemons, how=signal.SIGTERM)
    cluster.start(*cluster.daemons)
    cluster.wait_until_healthy()
else:
    restore(cluster, file)
must("fsck")
cluster.resume("a")
time.sleep(3)
said = old.communicate("\n")[0].strip()
conclude(old.returncode != 0, said)
