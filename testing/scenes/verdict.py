"""How a scene reports. Its last line is its verdict."""

import os
import sys
import time
from collections.abc import Callable
from typing import NoReturn

#: Whether to leave out what sets the bug off. The scene must then end with `ok`.
CONTROL = sys.argv[1:] == ["control"]


def _end(status: int, line: str) -> NoReturn:
    print(line, flush=True)
    os._exit(status)


def ok(what: str) -> NoReturn:
    _end(0, f"ok: {what}")


def inconclusive(why: str) -> NoReturn:
    _end(2, f"INCONCLUSIVE: {why}")


def conclude(is_bug: bool, what: str) -> NoReturn:
    if is_bug:
        _end(1, f"BUG: {what}")
    ok(what)


def comes_true(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def wait_until(what: str, condition: Callable[[], object]) -> None:
    if not comes_true(condition, 120):
        inconclusive(f"gave up waiting for {what}")
