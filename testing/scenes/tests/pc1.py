"""Slurm has requeued a job whose program sets its own title, which overwrites the environment that /proc shows. The first run lives
on. After the second has saved, it must neither write through its open file nor rename its own over the checkpoint.

Control: the program sets no title.
"""

import os
import subprocess
from pathlib import Path

from cluster import Cluster
from verdict import CONTROL, conclude

PROGRAM = r"""
use IO::Handle;
$| = 1;
my ($text, $title) = @ARGV;
$0 = $title if $title;
open(my $checkpoint, "+>", "checkpoint") or die $!;
open(my $copy, ">", $text) or die $!;
syswrite($copy, $text) && close($copy) or die $!;
print "open\n";
<STDIN>;
print syswrite($checkpoint, $text) && $checkpoint->sync ? "wrote " : "", rename($text, "published") ? "renamed" : "";
"""


def start(mount: Path, restarts: int, text: str) -> "subprocess.Popen[str]":
    env = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": "7", "SLURM_RESTART_COUNT": str(restarts)}
    words = ["perl", "-e", PROGRAM, text, "" if CONTROL else "model"]
    run = subprocess.Popen(words, cwd=mount, env=env, start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert run.stdout and run.stdout.readline() == "open\n"
    return run


cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
old = start(here, 1, "old")
said = [start(there, 2, "new").communicate("\n")[0], old.communicate("\n")[0]]
found = [(there / name).read_text() for name in ("checkpoint", "published")]
conclude((said, found) != (["wrote renamed", ""], ["new", "new"]), f"the new and old runs said {said}, and the files have {found}")
