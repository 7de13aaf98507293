"""A SQLite database in WAL mode. Its index is a shared mapping, which SQLite never syncs."""

import os
import sqlite3
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from jobs import FORK, Job
from verdict import conclude, inconclusive

_committed = FORK.RawArray("b", 1000)


class Database:
    def __init__(self, path: Path) -> None:
        self._connection = sqlite3.connect(path, isolation_level=None)
        self._connection.executescript("pragma journal_mode=wal; pragma synchronous=full; create table rows(id)")
        self._index = f"{path}-shm"

    def commit_each(self, rows: range) -> None:
        for row in rows:
            with suppress(sqlite3.Error):
                self._connection.execute("insert into rows values (?)", (row,))
                _committed[row] = True

    def close(self) -> None:
        self._connection.close()

    def begin_writing(self) -> None:
        self._connection.executescript("begin immediate; insert into rows values (-1)")

    def try_commit(self) -> None:
        """Ends what `begin_writing` began, and then reads."""
        for statement in "commit", "select * from rows":
            with suppress(sqlite3.Error):
                self._connection.execute(statement)

    def write_index_back(self) -> object:
        """Does now what the kernel does after 30 s. It takes another process, because a close would drop the locks."""
        if child := os.fork():
            return os.waitpid(child, 0)
        with suppress(OSError):
            os.fsync(os.open(self._index, os.O_RDONLY))
        os._exit(0)


def begin(path: Path) -> Database:
    """Commits rows 0 to 19. The index has been written back once, and has been stored to since."""
    database = Database(path)
    database.commit_each(range(10))
    database.write_index_back()
    database.commit_each(range(10, 20))
    return database


def judge(path: Path, outcome: object, last_row: int) -> NoReturn:
    """The writer must have ended well and committed its last row, and the database must have every committed row."""

    def select() -> set[int]:
        with suppress(sqlite3.Error):
            return {row for (row,) in sqlite3.connect(path).execute("select id from rows")}
        return set()

    committed = {row for row, is_committed in enumerate(_committed) if is_committed}
    lost = committed - Job(select).outcome()
    is_bug = bool(lost) or outcome is not None
    if not is_bug and last_row not in committed:
        inconclusive("the last commit failed")
    conclude(is_bug, f"{len(lost)} of {len(committed)} commits are lost, and the writer ended with {outcome}")
