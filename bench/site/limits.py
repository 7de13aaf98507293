"""The steps that move a job's bytes with no file system, to show what the machines can do."""

import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterable

from machines import MIB, ROUNDS_PORT, TCP_PORT, Machines, sleep_until
from table import Rank, measure


def tcp(site: Machines, step: str, way: str, mib: str) -> None:
    """Each client moves `mib` for each server, and each MiB goes to or from whichever server is free. In equal shares,
    one slow server would hold up every client, which a file system with parity need not do."""
    is_write, count = way == "write", int(mib)

    def serve(link: socket.socket) -> None:
        block = bytearray(MIB)
        with link:
            while link.recv_into(block, MIB, socket.MSG_WAITALL) if is_write else link.recv(1):
                link.sendall(b"." if is_write else block)

    def move(link: socket.socket, tickets: Iterable[int]) -> None:
        block = bytearray(MIB)
        with link:
            for _ in tickets:
                link.sendall(block if is_write else b".")
                link.recv_into(block, 1 if is_write else MIB, socket.MSG_WAITALL)

    def work(start: float) -> list[Rank]:
        pool = iter(range(count * len(links)))
        threads = [threading.Thread(target=move, args=(link, pool)) for link in links]
        sleep_until(start)
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        return [{"close": time.time() - start, "bytes": count * len(links) * MIB}] if links else []

    if site.me in site.servers:
        with socket.create_server((site.listen, TCP_PORT), backlog=2048) as door:
            for _ in site.clients:
                threading.Thread(target=serve, args=(door.accept()[0],), daemon=True).start()
    links = [site.dial(index, TCP_PORT) for index in site.servers if site.me in site.clients]
    measure(site, step, work, [os.getpid()])


def rounds(site: Machines, step: str, ranks: str, calls: str) -> None:
    """The bare probe of a synchronous write, with its disk: see rounds.c."""
    program, file = str(site.programs / "rounds"), site.state / "probe"

    def work(start: float) -> list[Rank]:
        if site.me not in site.clients:
            return []
        sleep_until(start)
        took = subprocess.check_output([program, "write", str(ROUNDS_PORT), ranks, calls, *map(site.host, site.servers)])
        return [{"close": float(took), "bytes": int(ranks) * int(calls) * MIB}]

    if site.me not in site.servers:
        return measure(site, step, work, [])
    with subprocess.Popen([program, "serve", site.listen, str(ROUNDS_PORT), file]) as server:
        measure(site, step, work, [server.pid])
        server.kill()
    file.unlink()
    os.sync()
