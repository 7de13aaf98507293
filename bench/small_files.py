#!/usr/bin/env python3
"""What 1,000 small files cost with each code: packets, processor time and disk, less those of an idle cluster.

Run it as root, in a network namespace of its own, so that only the cluster's packets are counted:

    unshare --net bench/small_files.py target/release/stripeline [BYTES_IN_A_FILE]
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY, SIZE = sys.argv[1], int(sys.argv[2]) if sys.argv[2:] else 4000
SERVERS, FILES, RUNS = 24, 1000, 3
# Members pass marks on to each other after the last write has returned.
SETTLING_SECONDS, IDLE_SECONDS = 3, 20
# A name, the code to format with, and the arguments of a later `code set`.
CASES = [
    ("8+2", "8+2", None),
    ("16+4, 5+4 first", "16+4", None),
    ("16+4 throughout", "16+4", ["16+4", "--first-chunk", "16+4"]),
    ("8+2, then set to 16+4", "8+2", ["16+4"]),
]


def run(*words):
    return subprocess.run([BINARY, *map(str, words)], check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout


def counters():
    """Seconds, TCP segments that carried data, and the processor seconds of this namespace's other processes."""
    names, values = Path("/proc/net/netstat").read_text().splitlines()[:2]
    packets = int(dict(zip(names.split(), values.split()))["TCPOrigDataSent"])
    ticks, namespace = 0, os.readlink("/proc/self/ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if process.name != str(os.getpid()) and os.readlink(process / "ns/net") == namespace:
                ticks += sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
        except OSError:
            pass  # It has exited.
    return time.monotonic(), packets, ticks / os.sysconf("SC_CLK_TCK")


def cost(work):
    before = counters()
    work()
    return [now - then for now, then in zip(counters(), before)]


def measure(name, directory, admin):
    def used():
        return json.loads(run("df", "--json", *admin))["used_bytes"]

    while json.loads(run("status", "--json", *admin))["health"] != "ok":
        time.sleep(1)
    seconds, *idle = cost(lambda: time.sleep(IDLE_SECONDS))
    idle = [amount / seconds for amount in idle]
    print(f"{name}: idle, {idle[0]:.0f} packets and {idle[1]:.2f} CPU-s a second", flush=True)
    for number in range(RUNS):
        files = {directory / f"mnt/0/{number}-{nth}": os.urandom(SIZE) for nth in range(FILES)}

        def write():
            for path, data in files.items():
                path.write_bytes(data)
            time.sleep(SETTLING_SECONDS)

        def read():
            assert all(path.read_bytes() == data for path, data in files.items())

        before = used()
        for work in (write, read):
            seconds, packets, cpu = cost(work)
            packets, cpu = packets - idle[0] * seconds, cpu - idle[1] * seconds
            print(f"  {work.__name__:5} {packets / FILES:6.1f} packets a file, {cpu:5.2f} CPU-s", end=";")
        print(f" {(used() - before) / FILES / SIZE:.2f} bytes stored for each", flush=True)


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for name, code, later in CASES:
    with tempfile.TemporaryDirectory() as directory:
        try:
            run("local", "up", "--dir", directory, "--servers", SERVERS, "--mounts", 1, "--code", code)
            admin = ["--config", f"{directory}/stripeline.toml"]
            if later:
                run("code", "set", *later, *admin)
            measure(name, Path(directory), admin)
        finally:
            run("local", "down", "--dir", directory)
