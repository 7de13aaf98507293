#!/usr/bin/env python3
"""The most that ONE storage server writes, and its CPU for each GiB, beside the probe. The builds take turns.

    cargo build --release -p stripeline -p stripeline-ceiling
    bench/ceiling/run.py --server-cores 0-3 --flood-cores 4-7 probe OLD/stripeline target/release/stripeline

Bytes are the server's own fragments. Each run has a new cluster on loopback, whose other servers get no data.
The flood needs as many cores as the server, or it is the limit.
"""

import argparse
import contextlib
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

HERE = Path(__file__).resolve().parent
SERVERS = 21
SHAPES = {
    "usual": ["--connections=96", "--depth=4"],
    "deep": ["--connections=96", "--depth=25"],
    "second-user": ["--connections=96", "--depth=4", "--second-user"],
    "few": ["--connections=4", "--depth=1"],
}


def free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [f"127.0.0.1:{port.getsockname()[1]}" for port in ports]


@contextlib.contextmanager
def running(cores: str, command: list[str], env: dict[str, str]) -> Iterator[subprocess.Popen[str]]:
    process = subprocess.Popen(["taskset", "-c", cores, *command], env=env, stdout=subprocess.PIPE, text=True)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def cpu_seconds(pid: int) -> float:
    """By the process's CPU clock, whose id is made as in clock_getcpuclockid(3)."""
    return time.clock_gettime(~pid << 3 | 2)


def measure(args: argparse.Namespace, build: str, shape: str) -> tuple[float, float]:
    """MiB/s, and the server's CPU-s/GiB."""
    with contextlib.ExitStack() as stack:
        disk = stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir))
        memory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        meta, address, *others = free_addresses(SERVERS + 1)
        env = os.environ | {"STRIPELINE_META": meta, "STRIPELINE_KEY": f"{memory}/key", "STRIPELINE_LOG": "error"}
        env["STRIPELINE_ANCHOR_DIR"] = f"{memory}/anchors"
        server_env = dict(env)
        if not args.real_disk:
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", f"{disk}/drive.so", HERE / "drive.c"], check=True)
            server_env["LD_PRELOAD"] = f"{disk}/drive.so"
        load = [f"--server={address}", f"--kib={args.kib}", f"--seconds={args.seconds}", *SHAPES[shape]]
        load.append(f"--threads={count_cores(args.flood_cores)}")
        if build == "probe":
            command = [args.tool, "probe", f"--listen={address}", f"--log={disk}/probe.log", f"--kib={args.kib}"]
            command.append(f"--threads={count_cores(args.server_cores)}")
            server = stack.enter_context(running(args.server_cores, command, server_env))
            assert server.stdout and server.stdout.readline(), "the probe did not start"
            load = ["flood-probe", *(word for word in load if word != "--second-user")]
        else:
            binary, *flags = build.split()
            subprocess.run([binary, "keygen", env["STRIPELINE_KEY"]], check=True, capture_output=True)
            command = [binary, "meta", f"--dir={memory}/meta", f"--listen={meta}"]
            stack.enter_context(running(args.flood_cores, command, env))
            for nth, other in enumerate(others):
                command = [binary, "store", f"--dir={memory}/{nth}", f"--listen={other}", f"--domain={nth}"]
                stack.enter_context(running(args.flood_cores, command, env))
            command = [binary, "store", f"--dir={disk}/store", f"--listen={address}", "--scrub-rest=1h", *flags]
            server = stack.enter_context(running(args.server_cores, command, server_env))
            command = [binary, "format", f"--servers={SERVERS}", "--code=16+4"]
            subprocess.run(command, env=env, check=True, capture_output=True, timeout=120)
            # A new server takes no write until the leases that it might have granted have lapsed.
            time.sleep(2.5)
            load = ["flood", *load]
        flood = stack.enter_context(running(args.flood_cores, [args.tool, *load], env))
        assert flood.stdout and flood.stdout.readline(), "the flood did not start"
        if args.perf:
            cores = f"{args.server_cores},{args.flood_cores}"
            command = ["perf", "record", "-qg", "-o", args.perf, "-C", cores, "sleep", str(args.seconds)]
            stack.callback(subprocess.Popen(command).wait)
        before = cpu_seconds(server.pid)
        result = json.loads(flood.stdout.readline())
        cpu = cpu_seconds(server.pid) - before
        return result["bytes"] / 2**20 / result["seconds"], cpu / (result["bytes"] / 2**30)


def count_cores(cores: str) -> int:
    return int(subprocess.check_output(["taskset", "-c", cores, "nproc"]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", help="`probe`, or a stripeline binary with any flags for the server")
    parser.add_argument("--server-cores", required=True)
    parser.add_argument("--flood-cores", required=True)
    parser.add_argument("--tool", default=str(HERE / "../../target/release/ceiling"))
    parser.add_argument("--kib", type=int, default=256, help="the length of a fragment")
    parser.add_argument("--shape", action="append", choices=SHAPES, help="may be repeated [default: usual]")
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--dir", default="/var/tmp", help="where the server keeps its data")
    parser.add_argument("--real-disk", action="store_true", help="write the log, and not to the stand-in of drive.c")
    parser.add_argument("--perf", metavar="FILE", help="record a profile of all the cores in the last run")
    args = parser.parse_args()
    for shape in args.shape or ["usual"]:
        rounds = [[measure(args, build, shape) for build in args.builds] for _ in range(args.rounds)]
        for build, runs in zip(args.builds, zip(*rounds, strict=True), strict=True):
            rates = " ".join(f"{rate:5.0f}" for rate, _ in runs)
            cpu = statistics.median(cpu for _, cpu in runs)
            print(f"{shape:12} {args.kib:4} KiB  {rates} MiB/s  {cpu:.3f} CPU-s/GiB  {build}", flush=True)


if __name__ == "__main__":
    main()
