"""The machines of one run, their roles, and the barrier at which they meet."""

import json
import socket
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TextIO

MIB = 1 << 20
PORT = 7400
BARRIER_PORT, TCP_PORT, ROUNDS_PORT, FIRST_HTTP_PORT = PORT - 1, PORT + 1, PORT + 2, PORT + 10
# All machines start a step this long after the last has reached the barrier, so their clocks must agree far better.
START_DELAY = 2.0


@dataclass
class Machines:
    """Machine 0 is the metadata node. Then come the servers, and then the clients."""

    me: int
    count: int
    server_count: int
    host_pattern: str
    listen: str
    programs: Path
    out: Path
    state: Path
    links: list[TextIO] = field(default_factory=list)

    @property
    def servers(self) -> range:
        return range(1, self.server_count + 1)

    @property
    def clients(self) -> range:
        return range(self.server_count + 1, self.count)

    def host(self, index: int) -> str:
        return self.host_pattern.format(index)

    def dial(self, index: int, port: int) -> socket.socket:
        for _ in range(600):
            try:
                return socket.create_connection((self.host(index), port))
            except OSError:
                time.sleep(0.2)
        raise SystemExit(f"{self.host(index)}:{port} does not answer")

    def connect(self) -> None:
        if self.me:
            self.links = [self.dial(0, BARRIER_PORT).makefile("rw")]
            return
        with socket.create_server((self.listen, BARRIER_PORT), backlog=2048) as door:
            self.links = [door.accept()[0].makefile("rw") for _ in range(self.count - 1)]

    def meet(self, value: Any = None) -> tuple[float, dict[int, Any]]:
        """A barrier. Returns a common start time, and on machine 0 every machine's value."""
        if self.me:
            print(json.dumps([self.me, value]), file=self.links[0], flush=True)
            return float(self.links[0].readline()), {}
        values = dict(json.loads(link.readline()) for link in self.links) | {0: value}
        start = time.time() + START_DELAY
        for link in self.links:
            print(start, file=link, flush=True)
        return start, values


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
