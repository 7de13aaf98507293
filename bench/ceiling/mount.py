#!/usr/bin/env python3
"""What ONE mount spends on each written GiB: its CPU and its page faults, and those of the servers. The builds take turns.

    bench/ceiling/mount.py --mount-cores 0-3 --other-cores 4-11 "OLD/stripeline" "NEW/stripeline"

Each run has a new cluster on loopback. Its servers write their logs to the stand-in of drive.c, which discards them.
With --verify they keep their data in memory instead, and other ranks then read back and check every byte. It needs root.
"""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from run import HERE, cpu_seconds, free_addresses, running


class Cost(NamedTuple):
    mib_per_second: float
    mount_cpu_per_gib: float
    mount_faults_per_mib: float
    mount_peak_mib: float
    servers_cpu_per_gib: float
    servers_faults_per_mib: float


def usage(pids: list[int]) -> tuple[float, int]:
    """CPU seconds and minor page faults, so far."""
    faults = sum(int(Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split()[7]) for pid in pids)
    return sum(map(cpu_seconds, pids)), faults


def peak_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1024


def measure(args: argparse.Namespace, build: str, start: threading.Barrier) -> Cost:
    binary, *flags = build.split()
    count = sum(map(int, args.code.split("+"))) + 1
    with contextlib.ExitStack() as stack:
        memory = stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir))
        meta, *addresses = free_addresses(count + 1)
        env = os.environ | {"STRIPELINE_META": meta, "STRIPELINE_KEY": f"{memory}/key", "STRIPELINE_LOG": "error"}
        env["STRIPELINE_ANCHOR_DIR"] = f"{memory}/anchors"
        server_env = dict(env)
        if not args.verify:
            library = stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")) + "/drive.so"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, HERE / "drive.c"], check=True)
            server_env["LD_PRELOAD"] = library

        def call(*words: str) -> bytes:
            return subprocess.check_output(["taskset", "-c", args.other_cores, binary, *words], env=env, timeout=300)

        call("keygen", env["STRIPELINE_KEY"])
        stack.enter_context(running(args.other_cores, [binary, "meta", f"--dir={memory}/meta", f"--listen={meta}"], env))
        servers = []
        for nth, address in enumerate(addresses):
            command = [binary, "store", f"--dir={memory}/{nth}", f"--listen={address}", f"--domain={nth}"]
            servers.append(stack.enter_context(running(args.other_cores, [*command, "--scrub-rest=1h"], server_env)).pid)
        call("format", f"--servers={count}", f"--code={args.code}")
        os.mkdir(point := f"{memory}/mount")
        stack.callback(subprocess.run, ["umount", "--lazy", "--quiet", point], check=False)
        mount = stack.enter_context(running(args.mount_cores, [binary, "mount", point, *flags], env)).pid
        # A new server takes no write until the leases that it might have granted have lapsed.
        time.sleep(2.5)
        assert os.path.ismount(point), "the mount did not start"
        job = ["bench", "checkpoint", f"--mounts={point}", f"--ranks={args.ranks}", f"--slab={args.slab_mib}MiB+13"]
        job += [f"--call={args.call}", "--json"]
        start.wait(timeout=120)
        if args.perf:
            pids = ",".join(map(str, servers if args.perf_servers else [mount]))
            profiler = subprocess.Popen(["perf", "record", "-qg", "-o", f"{args.perf}.{Path(binary).name}", "-p", pids])
        before = usage([mount]), usage(servers)
        began = time.monotonic()
        report = json.loads(call(*job, "--read-ranks=0", "--keep"))
        seconds, mib = time.monotonic() - began, args.ranks * args.slab_mib
        own, others = (
            ((cpu - cpu_before) * 1024 / mib, (faults - faults_before) / mib)
            for (cpu, faults), (cpu_before, faults_before) in zip((usage([mount]), usage(servers)), before, strict=True)
        )
        cost = Cost(mib / seconds, *own, peak_mib(mount), *others)
        if args.perf:
            profiler.terminate()
            profiler.wait()
        if args.verify:
            call(*job, f"--restart-from={report['seed']}")
        return cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", help="a stripeline binary, with any flags for the mount")
    parser.add_argument("--mount-cores", required=True)
    parser.add_argument("--other-cores", required=True, help="for the servers and the ranks")
    parser.add_argument("--code", default="16+4")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--slab-mib", type=int, default=512)
    parser.add_argument("--call", default="1MiB")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--together", action="store_true", help="run the builds at once, to compare CPU on a noisy host")
    parser.add_argument("--verify", action="store_true", help="keep the data, and check it afterwards")
    parser.add_argument("--dir", default="/dev/shm", help="where the servers keep their data")
    parser.add_argument("--perf", metavar="FILE", help="record the mount's profile in FILE.BINARY")
    parser.add_argument("--perf-servers", action="store_true", help="profile the servers instead")
    args = parser.parse_args()
    print("MiB/s | mount: CPU-s/GiB, faults/MiB, peak MiB | servers: CPU-s/GiB, faults/MiB")
    at_once = len(args.builds) if args.together else 1
    start, builds = threading.Barrier(at_once), args.builds * args.rounds
    with ThreadPoolExecutor(at_once) as pool:
        for build, cost in zip(builds, pool.map(lambda build: measure(args, build, start), builds), strict=True):
            print("{:5.0f} | {:6.3f} {:5.1f} {:5.0f} | {:6.3f} {:5.1f} ".format(*cost), build, flush=True)


if __name__ == "__main__":
    main()
