"""Makes the same random calls, as random users, on a local file system and on mounts, and compares every outcome.

    acl_oracle.py SEED CALLS LOCAL_DIRECTORY MOUNTED_DIRECTORY...

It needs root. The mounted directories are one empty directory on several mounts, and each call takes any of them.
"""

import errno
import os
import random
import stat
import struct
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path

ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
USERS, GROUPS = [61001, 61002, 61003], [61101, 61102, 61103]
Call = Callable[[str, str], object]


def random_acl(draw: random.Random) -> bytes:
    def entry(tag: int, who: int = 0xFFFFFFFF) -> bytes:
        return struct.pack("<HHI", tag, draw.choice([*range(8), 7, 7, 5]), who)

    users, groups = (
        [entry(tag, who) for who in ids if draw.random() < 0.4] for tag, ids in ((2, USERS), (8, GROUPS))
    )
    mask = [entry(0x10)] if users or groups or draw.random() < 0.3 else []
    return b"".join([struct.pack("<I", 2), entry(1), *users, entry(4), *groups, *mask, entry(0x20)])


def describe(path: str) -> object:
    found = os.lstat(path)
    names = sorted(name for name in os.listxattr(path) if not name.startswith("security."))
    return oct(found.st_mode), found.st_uid, found.st_gid, [(name, os.getxattr(path, name)) for name in names]


def random_calls(draw: random.Random) -> dict[str, Call]:
    acl, which = random_acl(draw), draw.choice([ACCESS, DEFAULT])
    mode = draw.choice([draw.randrange(0o10000), draw.randrange(0o1000), 0o777, 0o2775])
    flags, rights = draw.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]) | os.O_NONBLOCK, draw.randrange(8)
    owners = draw.choice([-1, *USERS]), draw.choice(GROUPS)
    calls: dict[str, Call] = {
        "set access": lambda path, _: os.setxattr(path, ACCESS, acl),
        "set default": lambda path, _: os.setxattr(path, DEFAULT, acl),
        "remove acl": lambda path, _: os.removexattr(path, which),
        "get acl": lambda path, _: os.getxattr(path, which),
        "describe": lambda path, _: describe(path),
        "chmod": lambda path, _: os.chmod(path, mode),
        "chown": lambda path, _: os.chown(path, *owners),
        "access": lambda path, _: os.access(path, rights, effective_ids=True),
        "open": lambda path, _: os.close(os.open(path, flags)),
        "create": lambda path, _: os.close(os.open(path, flags | os.O_CREAT, mode)),
        "mkdir": lambda path, _: os.mkdir(path, mode),
        "mkdir -p": lambda path, _: os.makedirs(path),
        "mkfifo": lambda path, _: os.mknod(path, stat.S_IFIFO | mode),
        "list": lambda path, _: sorted(os.listdir(path)),
        "touch": lambda path, _: os.utime(path),
        "truncate": lambda path, _: os.truncate(path, 0),
        "unlink": lambda path, _: os.unlink(path),
        "rmdir": lambda path, _: os.rmdir(path),
        "rename": os.rename,
    }
    # Stripeline always protects hard links.
    if Path("/proc/sys/fs/protected_hardlinks").read_text().strip() == "1":
        calls["link"] = os.link
    return calls


def outcome(call: Call, top: str, paths: list[str], uid: int, groups: list[int]) -> object:
    os.chdir(top)
    os.setgroups(groups[1:])
    os.setegid(groups[0])
    os.seteuid(uid)
    try:
        return call(*paths)
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    finally:
        os.seteuid(0)


def main(seed: int, count: int, local: str, mounts: list[str]) -> None:
    draw = random.Random(seed)
    tally: Counter[str] = Counter()
    for top in local, mounts[0]:
        os.chmod(top, 0o777)
    for step in range(count):
        present = sorted(str(path.relative_to(local)) for path in Path(local).rglob("*"))
        parents = [".", *(path for path in present if Path(local, path).is_dir() and path.count("/") < 2)]
        name, call = draw.choice(list(random_calls(draw).items()))
        fresh = [f"{draw.choice(parents)}/{draw.choice('abc')}" for _ in range(2)]
        makes = name.startswith(("mk", "create")) or not present
        paths = [fresh[0] if makes else draw.choice(present), fresh[1]]
        uid, groups = draw.choice([0, *USERS]), draw.sample(GROUPS, draw.randint(1, 2))
        os.umask(draw.choice([0, 0o022, 0o027, 0o077]))
        for asked, who in (call, uid), (lambda path, _: describe(path), 0):
            wanted, got = (outcome(asked, top, paths, who, groups) for top in (local, draw.choice(mounts)))
            assert wanted == got, f"call {step}, {name} {paths} by {uid} in {groups}: {got}, but locally {wanted}"
            if asked is call:
                tally[wanted if isinstance(wanted, str) else "done"] += 1
    assert min(tally["done"], tally["EACCES"]) > count / 10, tally
    print(dict(tally))


main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:])
