"""File contents that name their writer, so that a read can be recorded as a few runs.

A positioned write with tag 1 to 127 stores the tag XOR a mask that depends on the file and the offset and has its top
bit set. An append cannot know its offset, so it repeats one byte under 128, and is named by 128 plus that byte.
"""

import random

ZEROS, APPENDED, JUNK = 0, 128, 256
_PERIOD = 4194301  # A prime, so that no two chunks of a file share a mask.
_MASK = random.Random(1).randbytes(_PERIOD).translate(bytes(byte | 128 for byte in range(256)))
_MOST_RUNS = 200

#: Start, end and tag.
Run = tuple[int, int, int]


def _mask(file: int, offset: int, length: int) -> bytes:
    start = (offset + file * 7919) % _PERIOD
    head = _MASK[start : start + length]
    whole, rest = divmod(length - len(head), _PERIOD)
    return head + _MASK * whole + _MASK[:rest]


def encode(file: int, tag: int, offset: int, length: int) -> bytes:
    if tag == ZEROS or tag > APPENDED:
        return bytes([tag % APPENDED]) * length
    return _mask(file, offset, length).translate(bytes(byte ^ tag for byte in range(256)))


def decode(file: int, offset: int, data: bytes) -> list[Run]:
    """Splits what was read at `offset` into runs of one writer each."""
    runs: list[Run] = []
    done = 0
    while done < len(data):
        start, first = done, data[done]
        tag = first ^ _mask(file, offset + done, 1)[0] if first >= 128 else first and APPENDED + first
        if len(runs) == _MOST_RUNS or (first and not tag):
            return [*runs, (offset + done, offset + len(data), JUNK)]
        step = 1 << 18
        while step and done < len(data):
            piece = data[done : done + step]
            if piece == encode(file, tag, offset + done, len(piece)):
                done += len(piece)
            else:
                step //= 2
        runs.append((offset + start, offset + done, tag))
    return runs
