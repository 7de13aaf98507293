"""A drive with a volatile write cache: drive.py IMAGE FUSE_DESCRIPTOR.

It serves the image as a FUSE file, for a loop device, which turns a flush of the drive into an `fsync` of that file.
Each command is a line on standard input, and is echoed once it has taken effect:

  hang  Stop answering, in the middle of the next flush if one comes soon.
  off   Lose power. Each block that was written since the last flush keeps any one of the contents that it has had.
  on    Have power again. Until then every read, write and flush fails.
"""

import errno
import os
import random
import select
import stat
import struct
import sys
import time

BLOCK = 4096
WRITE_MAX = 1 << 20
#: How many seconds `hang` waits for a flush.
FLUSH_WAIT = 0.3

# From the kernel's `fuse.h`.
FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, INIT, INTERRUPT, BATCH_FORGET = 2, 3, 14, 15, 16, 18, 20, 26, 36, 42
BIG_WRITES, DIRECT_IO = 1 << 5, 1
REQUEST = struct.Struct("IIQ24x")
TRANSFER = struct.Struct("8xQI20x")


class Drive:
    def __init__(self, image: int, fuse: int) -> None:
        self.image, self.fuse = image, fuse
        self.has_power = True
        #: The earlier contents of each block that is not flushed, oldest first. The image has the latest.
        self.unflushed: dict[int, list[bytes]] = {}
        self.held: bytes | None = None

    def serve(self) -> None:
        while True:
            if self.fuse in select.select([self.fuse, 0], [], [])[0]:
                self.answer(self.next_request())
            # Nothing is answered between `hang` and the next command.
            while select.select([0], [], [], 0)[0] and self.obey(input()) == "hang":
                select.select([0], [], [])

    def next_request(self) -> bytes:
        return os.read(self.fuse, WRITE_MAX + BLOCK)

    def obey(self, command: str) -> str:
        if command == "hang":
            self.run_until_flush()
        elif command == "off":
            self.lose_power()
        else:
            self.has_power = True
        print(command, flush=True)
        return command

    def run_until_flush(self) -> None:
        deadline = time.monotonic() + FLUSH_WAIT
        while (left := deadline - time.monotonic()) > 0 and select.select([self.fuse], [], [], left)[0]:
            request = self.next_request()
            if REQUEST.unpack_from(request)[1] == FSYNC:
                self.held = request
                return
            self.answer(request)

    def lose_power(self) -> None:
        self.has_power = False
        share_stored = random.choice([0, 0.5, 0.9])
        for offset, earlier in self.unflushed.items():
            if random.random() >= share_stored:
                os.pwrite(self.image, random.choice(earlier) if share_stored else earlier[0], offset)
        self.unflushed.clear()
        if self.held:
            self.answer(self.held)
        self.held = None

    def answer(self, request: bytes) -> None:
        _, opcode, number = REQUEST.unpack_from(request)
        if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
            return
        try:
            error, reply = 0, self.perform(opcode, request[REQUEST.size :])
        except OSError as failure:
            error, reply = failure.errno or errno.EIO, b""
        os.write(self.fuse, struct.pack("IiQ", 16 + len(reply), -error, number) + reply)

    def perform(self, opcode: int, body: bytes) -> bytes:
        if opcode == INIT:
            return struct.pack("4I2HI40x", 7, 31, 0, BIG_WRITES, 16, 12, WRITE_MAX)
        if opcode == GETATTR:
            size = os.fstat(self.image).st_size
            return struct.pack("Q8xQQ44xII20x", 1 << 20, 1, size, stat.S_IFREG | 0o600, 1)
        if opcode == OPEN:
            return struct.pack("8xI4x", DIRECT_IO)
        if opcode not in (READ, WRITE, FSYNC, RELEASE):
            raise OSError(errno.ENOSYS, "not needed")
        if opcode != RELEASE and not self.has_power:
            raise OSError(errno.EIO, "no power")
        if opcode == READ:
            offset, length = TRANSFER.unpack_from(body)
            return os.pread(self.image, length, offset)
        if opcode == WRITE:
            return struct.pack("I4x", self.write(TRANSFER.unpack_from(body)[0], body[TRANSFER.size :]))
        if opcode == FSYNC:
            self.unflushed.clear()
        return b""

    def write(self, offset: int, data: bytes) -> int:
        for block in range(offset - offset % BLOCK, offset + len(data), BLOCK):
            self.unflushed.setdefault(block, []).append(os.pread(self.image, BLOCK, block))
        return os.pwrite(self.image, data, offset)


if __name__ == "__main__":
    Drive(os.open(sys.argv[1], os.O_RDWR), int(sys.argv[2])).serve()
