"""OR2's scene, with an old job that publishes each checkpoint by renaming directories. After a restore it moves its successor's aside,
and puts its own older state in that place.

Control: no restore.
"""

import subprocess
import time

from cluster import Cluster
from runbook import backup, differ, must, read, restore, save
from verdict import CONTROL, conclude

cluster = Cluster(4).launch()
a, b = cluster.mount("a"), cluster.mount("b")
(a / "out").mkdir()
save(a / "out/state", b"old\n")
SCRIPT = f"read go; cd {a} && mkdir tmp && echo old >tmp/state && sync tmp/state && mv out out.prev && mv tmp out && echo saved"
pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
old = subprocess.Popen(["sh", "-c", SCRIPT], **pipes, text=True, start_new_session=True)
time.sleep(2)
file = backup()
cluster.pause("a")
time.sleep(25)
subprocess.run(["sh", "-c", f"echo new >{b}/out/state && sync {b}/out/state"], check=True, start_new_session=True)
time.sleep(6)
if not CONTROL:
    restore(cluster, file)
must("fsck")
cluster.resume("a")
time.sleep(5)
said = old.communicate("\n")[0].strip()
wrong = differ(read(cluster.mount("c") / "out/state"), b"new\n")
conclude(bool(wrong), f"the old job: {said}; out/state: {wrong or 'the successor'}")
