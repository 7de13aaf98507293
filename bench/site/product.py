"""The steps that start Stripeline, run jobs on it, and stop it. Daemons outlive the script, so later runs can use them."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import IO

from machines import FIRST_HTTP_PORT, MIB, PORT, Machines, sleep_until
from table import Rank, measure

MOUNT_TIMEOUT = 120


@dataclass
class Setup:
    """What runs on this machine."""

    program: str
    pids: list[int] = field(default_factory=list)
    pages: list[str] = field(default_factory=list)
    mounts: list[str] = field(default_factory=list)


def load(site: Machines) -> Setup:
    return Setup(**json.loads((site.state / "setup").read_text()))


def launch(site: Machines, program: str, words: list[str], output: IO[str] | int) -> subprocess.Popen[str]:
    environment = os.environ | {
        "STRIPELINE_META": ",".join(f"{site.host(index)}:{PORT}" for index in range(3)),
        "STRIPELINE_KEY": str(site.state / "key"),
        "STRIPELINE_ANCHOR_DIR": str(site.state / "data-anchors"),
    }
    return subprocess.Popen(
        [site.programs / program, *words],
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=output,
        stderr=subprocess.STDOUT,
        start_new_session=True,
        text=True,
    )


def up(
    site: Machines, step: str, code: str = "", mounts: str = "4", bin: str = "stripeline", store: str = "", mount: str = ""
) -> None:
    setup = Setup(bin)

    def start(words: list[str], flags: str) -> None:
        setup.pages.append(f"{site.host(site.me)}:{FIRST_HTTP_PORT + len(setup.pages)}")
        words += ["--http", setup.pages[-1], *filter(None, flags.split(":"))]
        with (site.out / "daemon.log").open("a") as log:
            setup.pids.append(launch(site, bin, words, log).pid)

    shutil.copy(site.programs / "key", site.state / "key")
    (site.state / "key").chmod(0o600)
    if site.me not in site.clients:
        addresses = ["--listen", f"{site.listen}:{PORT}", "--advertise", f"{site.host(site.me)}:{PORT}"]
        role, flags = ("store", store) if site.me else ("meta", "")
        start([role, "--dir", str(site.state / "data"), *addresses], flags)
    if not site.me:
        words = ["format", "--servers", str(site.server_count), *(["--code", code] if code else [])]
        formatting = launch(site, bin, words, subprocess.PIPE)
        said = formatting.communicate()[0]
        if formatting.returncode:
            print(said, flush=True)
    site.meet()
    for nth in range(int(mounts) if site.me in site.clients else 0):
        setup.mounts.append(str(site.state / f"mnt{nth}"))
        os.makedirs(setup.mounts[-1], exist_ok=True)
        start(["mount", setup.mounts[-1]], mount)
    (site.state / "setup").write_text(json.dumps(asdict(setup)))
    deadline = time.time() + MOUNT_TIMEOUT
    while not all(f" {path} " in Path("/proc/mounts").read_text() for path in setup.mounts):
        if time.time() > deadline:
            raise SystemExit(f"a mount did not appear: see {site.out / 'daemon.log'}")
        time.sleep(0.2)
    if site.me == site.clients[0]:
        os.chmod(setup.mounts[0], 0o1777)


def down(site: Machines, step: str) -> None:
    setup = load(site)
    for pid in setup.pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    for path in setup.mounts:
        subprocess.run(["umount", "-l", path], stderr=subprocess.DEVNULL, check=False)
    for directory in site.state.glob("data*"):
        shutil.rmtree(directory)
    (site.state / "setup").unlink()
    os.sync()


def job(
    site: Machines,
    step: str,
    file: str,
    size: str,
    ranks: str = "512",
    call: str = str(MIB),
    shape: str = "slabs",
    limit: str = "300",
    kill: str = "",
    perf: str = "",
    generation: str = "0",
    open: str = "plain",
    uid: str = "60001",
) -> None:
    setup = load(site)

    def plan(start: float, order: str, action: Callable[[], object]) -> None:
        machines, _, seconds = order.partition("@")
        if str(site.me) in machines.split(":"):
            threading.Timer(start + float(seconds) - time.time(), action).start()

    def work(start: float) -> list[Rank]:
        profile = [site.programs / "profile", site.out / f"profile-{step[0]}-{file}.txt", *map(str, setup.pids)]
        plan(start, kill, lambda: os.kill(setup.pids[0], signal.SIGKILL))
        plan(start, perf, lambda: subprocess.run(list(map(str, profile)), check=False))
        clients, nodes = site.clients, []
        for nth, path in enumerate(setup.mounts):
            place = [str(nth * len(clients) + clients.index(site.me)), str(len(clients) * len(setup.mounts))]
            shape_of_job = [ranks, size, call, str(start), limit, shape, generation, open, uid]
            words = [str(site.programs / "ranks"), step[0], f"{path}/{file}", *place, *shape_of_job]
            nodes.append(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
        results = [json.loads(line) for node in nodes for line in node.communicate()[0].splitlines()]
        if results:
            results[0]["errors"] += sum(node.returncode != 0 for node in nodes)
        return results

    measure(site, step, work, setup.pids, setup.pages, int(size))


def idle(site: Machines, step: str, s: str) -> None:
    def work(start: float) -> list[Rank]:
        sleep_until(start + float(s))
        return [{"close": float(s)}]

    measure(site, step, work, load(site).pids)


def remove(site: Machines, step: str, file: str) -> None:
    if site.me == site.clients[0]:
        Path(load(site).mounts[0], file).unlink()


def status(site: Machines, step: str) -> None:
    if not site.me:
        said = launch(site, load(site).program, ["status"], subprocess.PIPE).communicate()[0]
        print(said.split("\n\n")[0], flush=True)
