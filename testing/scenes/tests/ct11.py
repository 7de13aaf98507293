"""Two jobs on one node stream separate parts of a shared file. One is requeued, and its old run loses the writes that the mount
has buffered. The other job's writes must still be saved.

Control: the job is not requeued.
"""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from cluster import Cluster
from verdict import CONTROL, conclude, inconclusive

OLD_PART, OTHER_PART, WARM_UP = 64 << 20, 128 << 20, 256 << 10

# After its warm-up it writes a byte now and then, so that its stream is never idle. It stops at an error, or at `stop()`.
STREAM = f"""
import threading, time
def stream(start):
    global end, is_stopped, thread
    for offset in range(start, start + {WARM_UP}, 8192): os.pwrite(f, b'x' * 8192, offset)
    end, is_stopped = start + {WARM_UP}, False
    def trickle():
        global end
        while not is_stopped:
            end += os.pwrite(f, b'x', end)
            time.sleep(0.02)
    thread = threading.Thread(target=trickle, daemon=True)
    thread.start()
def stop():
    global is_stopped
    was_alive, is_stopped = thread.is_alive(), True
    thread.join()
    return was_alive
"""


def start(mount: Path, job: int, restarts: int) -> Callable[[str], bool]:
    env = os.environ | {"SLURM_JOB_ID": str(job), "SLURM_RESTART_COUNT": str(restarts)}
    program = f"import os\n{STREAM}\nwhile True: exec(input()); print()"
    process = subprocess.Popen(["python3", "-uc", program], cwd=mount, env=env,
                               start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def does(code: str) -> bool:
        assert process.stdin and process.stdout
        process.stdin.write(f"{code}\n".encode())
        return bool(process.stdout.readline())

    assert does("f = os.open('file', os.O_WRONLY | os.O_CREAT)")
    return does


def has_part(path: Path, offset: int) -> bool:
    try:
        return os.pread(os.open(path, os.O_RDONLY), WARM_UP, offset) == b"x" * WARM_UP
    except OSError:
        return False


cluster = Cluster(4).launch()
here, there = (cluster.mount(name, writes_behind=True) / "run" for name in ("here", "there"))
here.mkdir()
old, other = start(here, 7, 0), start(here, 8, 0)
assert old(f"stream({OLD_PART})") and other(f"stream({OTHER_PART})")
if not CONTROL:
    # A mount that hears of the fence in time stores the old run's bytes first.
    cluster.pause("here")
    assert start(there, 7, 1)("os.pwrite(f, b'new', 0); os.fsync(f)")
    cluster.resume("here")
    assert old("thread.join(60)")
is_old_saved = has_part(there / "file", OLD_PART)
is_saved = other("assert stop(); os.pwrite(f, b'x', end); os.fsync(f)") and has_part(there / "file", OTHER_PART)
if is_saved and is_old_saved and not CONTROL:
    inconclusive("the old run had nothing in the buffer when it was fenced")
conclude(not is_saved, f"the other job's save succeeded: {is_saved}")
