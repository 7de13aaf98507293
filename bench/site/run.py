#!/usr/bin/env python3
"""Runs the main job on separate machines, and shows where the time goes.

Give every machine the same steps. Machine 0 is the metadata node, and prints the tables. The servers come next, and then
the clients. The directory of --bin has `stripeline`, a `key`, and `ranks` and `rounds`, built from this folder's C files.
A step is VERB[,NAME=VALUE]...:

  up[,code=16+4,mounts=4,bin=stripeline,store=FLAG:FLAG,mount=FLAG:FLAG]    down    status    idle,s=N    rm,file=F
  write|read,file=F,size=BYTES[,ranks=512,call=BYTES,shape=slabs|strided|files,limit=S,kill=I:I@S,perf=I:I@S,
                                generation=N,open=plain|rdwr|trunc|ftruncate|flock,uid=60001]
  tcp,way=write|read,mib=MIB          the limit: plain TCP, with MIB from or to each client for each server
  rounds,ranks=PER_CLIENT,calls=N     the bare probe of a synchronous write, with its disk

Give an overwrite, and its read, a new generation. With `trunc` a late rank empties its neighbours' bytes, so read nothing
back. `kill` and `perf` name machines, and the seconds after the start. `perf` runs your own `profile OUTPUT PID...` from
--bin. Slow links and lost machines are set from outside.
"""

import argparse
import inspect
from collections.abc import Callable
from functools import partial
from pathlib import Path

import limits
import product
from machines import Machines

VERBS: dict[str, Callable[..., None]] = {
    "up": product.up,
    "down": product.down,
    "status": product.status,
    "idle": product.idle,
    "rm": product.remove,
    "write": product.job,
    "read": product.job,
    "tcp": limits.tcp,
    "rounds": limits.rounds,
}


def parse_step(step: str) -> Callable[[Machines], None]:
    """Checks a step's words, so that a mistake in the last one does not waste the run."""
    verb, *pairs = step.split(",")
    if verb not in VERBS or not all("=" in pair for pair in pairs):
        raise argparse.ArgumentTypeError(f"{step!r} is not VERB[,NAME=VALUE]..., with a verb of {', '.join(VERBS)}")
    values = dict(pair.split("=", 1) for pair in pairs)
    try:
        inspect.signature(VERBS[verb]).bind(None, step, **values)
    except TypeError as error:
        raise argparse.ArgumentTypeError(f"{step!r}: {error}") from error
    return partial(VERBS[verb], step=step, **values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--me", type=int, required=True, help="this machine's index")
    parser.add_argument("--count", type=int, required=True, help="how many machines there are")
    parser.add_argument("--servers", type=int, required=True, help="how many of them are storage servers")
    parser.add_argument("--host", required=True, help="a machine's name, with {} for its index")
    parser.add_argument("--bin", type=Path, required=True, help="the directory of the programs and the key")
    parser.add_argument("--out", type=Path, required=True, help="the directory for tables and logs")
    parser.add_argument("--listen", default="0.0.0.0")
    parser.add_argument("--state", type=Path, default="/var/tmp/site", help="where the servers keep their data")
    parser.add_argument("steps", type=parse_step, nargs="+")
    given = parser.parse_args()
    state = given.state / str(given.me)
    state.mkdir(parents=True, exist_ok=True)
    site = Machines(given.me, given.count, given.servers, given.host, given.listen, given.bin, given.out, state)
    site.connect()
    for step in given.steps:
        step(site)
        site.meet()


main()
