"""Slurm has requeued a job, and the first run lives on. One of its threads renames its file over the second run's checkpoint while
another forks, as a data loader does. The fork holds the process's memory lock, without which nobody can read its environment.

The process has the page tables of 64 GiB, which all point to the zero page. Control: it does not fork.
"""

import os
import subprocess
import time

from cluster import SCRATCH, Cluster
from verdict import CONTROL, conclude

PROGRAM = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
enum { POPULATE_READ = 22 };
static _Atomic int is_renaming;
static void *load(void *unused) {
    while (!is_renaming) {}
    usleep(100);
    if (!fork()) _exit(0);
    return unused;
}
int main(int forks, char **words) {
    size_t size = 64L << 30;
    char *heap = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    madvise(heap, size, MADV_NOHUGEPAGE), heap[0] = 1, madvise(heap, size, POPULATE_READ);
    int fd = open("old", O_WRONLY | O_CREAT, 0644);
    if (write(fd, "old", 3) < 3 || close(fd)) return 1;
    puts("ready"), fflush(stdout), getchar();
    pthread_t loader;
    if (forks > 1) pthread_create(&loader, 0, load, 0), usleep(20000);
    is_renaming = 1;
    return rename("old", "checkpoint") != 0;
}
"""
JOB = {"PATH": os.environ["PATH"], "SLURM_JOB_ID": "7"}

subprocess.run(["cc", "-pthread", "-Wl,-z,now", "-o", SCRATCH / "model", "-x", "c", "-"], input=PROGRAM, text=True, check=True)
cluster = Cluster(4).launch()
here, there = cluster.mount("here"), cluster.mount("there")
old = subprocess.Popen(
    [str(SCRATCH / "model"), *([] if CONTROL else ["forks"])], cwd=here, env=JOB | {"SLURM_RESTART_COUNT": "1"},
    start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert old.stdout and old.stdout.readline() == "ready\n"
subprocess.run(["sh", "-c", "printf new > checkpoint"], cwd=there, env=JOB | {"SLURM_RESTART_COUNT": "2"}, check=True)
# A node that has not yet heard of that change would send the rename twice, and look at its caller again.
time.sleep(6)
old.communicate("\n")
found = (there / "checkpoint").read_text()
conclude(found != "new", f"the first run exited with {old.returncode}, and the checkpoint is the {found} one")
