#!/usr/bin/env python3
"""How long plain TCP needs to move a checkpoint's bytes between every client and every server.

On each server:  plain_tcp.py serve HOST:PORT
On each client:  plain_tcp.py write|read --mib MIB --at UNIX_TIME HOST:PORT...

Each client moves MIB to or from each server, and prints the seconds from UNIX_TIME to its last byte.
"""

import argparse
import socket
import socketserver
import struct
import time
from concurrent.futures import ThreadPoolExecutor

MIB = 1 << 20
ORDER = struct.Struct("!?Q")  # whether the client sends, and how many MiB


def move(link: socket.socket, sends: bool, mib: int) -> None:
    """Returns once the receiver has every byte."""
    block = bytearray(MIB)
    for _ in range(mib):
        if sends:
            link.sendall(block)
        elif link.recv_into(block, MIB, socket.MSG_WAITALL) != MIB:
            raise ConnectionError("the sender hung up early")
    if not sends:
        link.sendall(b".")
    elif not link.recv(1):
        raise ConnectionError("the receiver hung up early")


class Peer(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        client_sends, mib = ORDER.unpack(self.request.recv(ORDER.size, socket.MSG_WAITALL))
        move(self.request, not client_sends, mib)


class Server(socketserver.ThreadingTCPServer):
    request_queue_size = socket.SOMAXCONN
    allow_reuse_address = True


def measure(servers: list[tuple[str, int]], sends: bool, mib: int, at: float) -> float:
    def run(link: socket.socket) -> None:
        link.sendall(ORDER.pack(sends, mib))
        move(link, sends, mib)

    links = [socket.create_connection(server) for server in servers]
    start = max(at, time.time())
    time.sleep(max(0, start - time.time()))
    with ThreadPoolExecutor(len(links)) as threads:
        list(threads.map(run, links))
    return time.time() - start


def address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("role", choices=["serve", "write", "read"])
    parser.add_argument("addresses", nargs="+", type=address, metavar="HOST:PORT")
    parser.add_argument("--mib", type=int, default=128)
    parser.add_argument("--at", type=float, default=0, metavar="UNIX_TIME")
    options = parser.parse_args()
    if options.role == "serve":
        Server(options.addresses[0], Peer).serve_forever()
    else:
        print(f"{measure(options.addresses, options.role == 'write', options.mib, options.at):.1f}")


if __name__ == "__main__":
    main()
