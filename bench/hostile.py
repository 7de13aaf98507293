#!/usr/bin/env python3
"""Times one user's checkpoint while another user, who has no key, attacks the cluster.

    cargo build --release --bin stripeline --example hostile_guest
    sudo bench/hostile.py target/release [ATTACK...]

Each attack gets a throwaway cluster of 12 servers and two mounts, in namespaces of its own. The victim writes through
both mounts, and the attacker uses the first. A line gives the checkpoint's seconds without the attack and with it, the
ratio of their medians, and whether `status` and `top` name the attacker and the file. RANKS and SLAB size the checkpoint.
"""

import fcntl
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time

ATTACKER, VICTIM = 61001, 61002
BY_HAND = ["pile", "piles", "lookups", "flood", "withhold", "stray", "drip"]
REPEATS = 3


def in_threads(count, work):
    threads = [threading.Thread(target=work, args=(nth,)) for nth in range(count)]
    for thread in threads:
        thread.start()
    print("attacking", flush=True)
    for thread in threads:
        thread.join()


def deep(path):
    """Renames directories at the greatest depth that is allowed."""
    os.chdir(os.path.dirname(path))
    for _ in range(250):
        os.mkdir("d")
        os.chdir("d")

    def rename(nth):
        os.makedirs(f"{nth}/x/a")
        while True:
            os.rename(f"{nth}/x/a", f"{nth}/b")
            os.rename(f"{nth}/b", f"{nth}/x/a")

    in_threads(16, rename)


def locks(path):
    """Takes every lock that it can, and keeps asking for more."""

    def take(nth):
        descriptor = os.open(f"{path}{nth or ''}", os.O_CREAT | os.O_RDWR)
        for byte in range(0, 1 << 60, 2):
            try:
                fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
            except OSError:
                pass

    in_threads(64, take)


def crowd(path):
    """Keeps a thousand writes of 1 MiB waiting at the mount that the victim uses too."""
    block = os.urandom(1 << 20)

    def write(nth):
        descriptor = os.open(path, os.O_WRONLY)
        while True:
            os.pwrite(descriptor, block, nth << 20)

    in_threads(1000, write)


def cuts(path):
    """Leaves ever more truncate markers in one chunk, and reads across them."""

    def work(nth):
        descriptor = os.open(path, os.O_RDWR)
        for size in range(1, 1 << 22):
            os.pread(descriptor, 1 << 20, 0) if nth else os.ftruncate(descriptor, size)

    in_threads(17, work)


def wedge(path):
    """Has the mount look in /proc at an epoll descriptor that is waiting for the mount."""
    print("attacking", flush=True)
    while True:
        with subprocess.Popen(["./hostile_callers", "epoll", os.path.dirname(path)], stderr=subprocess.PIPE) as calls:
            calls.stderr.readline()
            calls.kill()


def leases(path):
    """Reads the victim's checkpoint as it is written, so that the mount takes read leases ahead of the writers."""
    directory = path.replace(f"/{ATTACKER}/file", f"/{VICTIM}")

    def read(nth):
        for name in (f"{directory}/attacked{count}" for count in range(REPEATS)):
            while not os.path.exists(name):
                time.sleep(0.01)
            descriptor = os.open(name, os.O_RDONLY)
            start = nth * (64 << 20) + (8 << 20)
            while not os.path.exists(name[:-1] + str(int(name[-1]) + 1)):
                for offset in range(start, start + (4 << 20), 64 << 10):
                    os.pread(descriptor, 64 << 10, offset)

    in_threads(16, read)


BY_SYSTEM_CALLS = {attack.__name__: attack for attack in (deep, locks, crowd, cuts, wedge, leases)}


def as_user(uid):
    return {"user": uid, "group": uid, "extra_groups": []}


def measure(scratch, attack):
    """Runs inside the namespaces, whose end takes every process and mount with it."""
    stripeline, cluster = f"{scratch}/stripeline", f"{scratch}/{attack}"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    up = [stripeline, "local", "up", "--dir", cluster, "--servers", "12", "--mounts", "2"]
    subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
    for directory in cluster, f"{cluster}/mnt":
        os.chmod(directory, 0o755)
    for uid in ATTACKER, VICTIM:
        os.mkdir(f"{cluster}/mnt/0/{uid}", 0o755)
        os.chown(f"{cluster}/mnt/0/{uid}", uid, uid)
    path = f"{cluster}/mnt/0/{ATTACKER}/file"
    subprocess.run(["touch", path], check=True, **as_user(ATTACKER))

    def checkpoint(name, phase):
        command = [f"{scratch}/ckpt", "--mounts", f"{cluster}/mnt/0/{VICTIM},{cluster}/mnt/1/{VICTIM}"]
        command += ["--ranks", os.getenv("RANKS", "64"), "--slab", os.getenv("SLAB", "16M+4099")]
        command += ["--name", name, "--timeout", "40", f"--{phase}-only"]
        run = subprocess.run(command, stdout=subprocess.PIPE, **as_user(VICTIM))
        return json.loads(run.stdout)[phase]["seconds"] if run.returncode == 0 else float("inf")

    def names(command):
        text = subprocess.check_output([stripeline, command, "--config", f"{cluster}/stripeline.toml"], text=True)
        lines = [line for line in text.splitlines() if str(ATTACKER) in line]
        return "user+file" if any(inode in line for line in lines) else "user" if lines else "nobody"

    inode = str(os.stat(path).st_ino)
    checkpoint("warm-up", "write")
    usual = [checkpoint(f"usual{nth}", "write") for nth in range(REPEATS)]
    program = [f"{scratch}/hostile_guest"] if attack in BY_HAND else ["/usr/bin/python3", f"{scratch}/hostile.py", "--attack"]
    attacker = subprocess.Popen([*program, attack, path], stdout=subprocess.PIPE, **as_user(ATTACKER))
    attacker.stdout.readline()
    time.sleep(3)  # By then the servers have forgotten the victim, who must start again as a newcomer.
    attacked = [checkpoint(f"attacked{nth}", "write") for nth in range(REPEATS)]
    named = f"status:{names('status')} top:{names('top')}"
    notes = "" if attacker.poll() is None else " THE ATTACK ENDED EARLY"
    attacker.send_signal(signal.SIGKILL)
    notes += "" if checkpoint("attacked0", "read") < float("inf") else " BAD READ"
    ratio = statistics.median(attacked) / statistics.median(usual)
    print(f"{attack} {usual} {attacked} x{ratio:.2f} {named}{notes}", flush=True)


def main(build, *attacks):
    here = os.path.dirname(os.path.abspath(__file__))
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        os.chmod(scratch, 0o755)
        for program in f"{build}/stripeline", f"{build}/examples/hostile_guest", __file__:
            shutil.copy(program, scratch)
        for source in f"{here}/ckpt", f"{here}/../crates/cli/tests/cluster/mounted/hostile_callers":
            subprocess.run(["cc", "-O3", "-pthread", "-o", os.path.basename(source), f"{source}.c"], cwd=scratch, check=True)
        for attack in attacks or [*BY_HAND, *BY_SYSTEM_CALLS]:
            namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            subprocess.run([*namespaces, sys.executable, "hostile.py", "--measure", scratch, attack], cwd=scratch)
            shutil.rmtree(f"{scratch}/{attack}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--attack", attack, path]:
            BY_SYSTEM_CALLS[attack](path)
        case ["--measure", scratch, attack]:
            measure(scratch, attack)
        case []:
            sys.exit(__doc__)
        case arguments:
            main(*arguments)
