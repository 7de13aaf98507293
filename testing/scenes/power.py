"""A cluster whose daemons each have a real file system, on a drive that can lose power (`drive.py`)."""

import itertools
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from cluster import SCRATCH, Cluster, run

EXT4 = ["mkfs.ext4", "-q", "-b4096", "-m0", "-N4096", "-Elazy_journal_init=1"]
#: The daemons take these in turn: how to make each, and how to mount it. ext4 with no journal is not among them, because a
#: power cut can cost it files that were synced.
FILE_SYSTEMS = [
    (EXT4, "loop,noinit_itable"),
    (EXT4, "loop,noinit_itable,data=writeback,journal_async_commit"),
]
if shutil.which("mkfs.xfs") and "xfs" in Path("/proc/filesystems").read_text().split():
    FILE_SYSTEMS.append((["mkfs.xfs", "-q"], "loop"))
DRIVE_BYTES = 600 << 20


class PoweredCluster(Cluster):
    def __init__(self, servers: int) -> None:
        super().__init__(servers)
        self._kinds = dict(zip(self.daemons, itertools.cycle(FILE_SYSTEMS)))
        self._folder = SCRATCH / "drives"
        self._folder.mkdir()
        run("mount", "-t", "tmpfs", "none", self._folder)
        self._drives = {daemon: self._make_drive(daemon) for daemon in self.daemons}
        self._mount_disks(*self.daemons)

    def anchors(self, daemon: str) -> Path:
        return self.disk(daemon) / "anchors"

    def _make_drive(self, daemon: str) -> subprocess.Popen[str]:
        image, file = self._folder / f"{daemon}.image", self._folder / daemon
        image.touch()
        os.truncate(image, DRIVE_BYTES)
        run(*self._kinds[daemon][0], image)
        file.touch()
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=100000,user_id=0,group_id=0,allow_other"
        subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "drive", file], pass_fds=[fuse], check=True)
        # In a mount namespace of its own. As the last to leave ours, it would unmount its file system and wait for itself.
        words = ["unshare", "--mount", sys.executable, "-B", f"{Path(__file__).parent}/drive.py", str(image), str(fuse)]
        drive = subprocess.Popen(words, pass_fds=[fuse], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        os.close(fuse)
        file.stat()
        return drive

    def _mount_disks(self, *daemons: str) -> None:
        for daemon in daemons:
            run("mount", "-o", self._kinds[daemon][1], self._folder / daemon, self.disk(daemon))

    def _tell(self, command: str, daemons: list[str]) -> None:
        drives = [self._drives[daemon] for daemon in daemons]
        for drive in drives:
            print(command, file=drive.stdin, flush=True)
        for drive in drives:
            assert drive.stdout and drive.stdout.readline().strip() == command

    def cut_power(self, *nodes: str) -> None:
        """Kills daemons and mounts. The daemons' drives drop or tear what was not flushed, and are mounted again."""
        daemons = [node for node in nodes if node in self.daemons]
        self._tell("hang", daemons)
        # Before the drives fail, so that no daemon acts on their errors.
        for node in nodes:
            self.processes[node].send_signal(signal.SIGKILL)
        self._tell("off", daemons)
        self.kill(*nodes)
        for daemon in daemons:
            run("umount", self.disk(daemon))
        self._tell("on", daemons)
        self._mount_disks(*daemons)
