"""What the scenes at 1+2 share. `format` refuses that code, so they upgrade a cluster that has it."""

import json
import os

from cluster import BINARY, REPOSITORY, SCRATCH, Cluster, run
from jobs import read, save
from verdict import conclude, inconclusive, wait_until


def launch(servers):
    """Returns the cluster and a mount."""
    cluster = Cluster(servers, ["--grace=10s"])
    run("tar", "-xf", REPOSITORY / "crates/node/tests/upgrade/format9/1+2-stopped.tar.xz", "-C", SCRATCH)
    cluster.start(*cluster.daemons)
    wait_until("every server to have seats", lambda: sum(row["seats"] > 0 for row in cluster.rows()) == servers)
    cluster.wait_until_healthy()
    return cluster, cluster.mount("mount")


def write(path, data):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT)
    save(fd, data)
    os.close(fd)
    if len(json.loads(run(BINARY, "getstripe", path, "--json"))["groups"][0]["servers"]) != 3:
        inconclusive("a new file does not have three copies")


def lose_and_read(cluster, lost, files):
    """Loses these servers for good, follows the runbook, and ends the scene."""
    cluster.wait_until_healthy()
    ids = [row["id"] for server in lost for row in cluster.rows(server)]
    cluster.kill(*lost)
    for server in ids:
        force = "server", "remove", "--force", "--trust-clocks", server
        wait_until("a forced removal", lambda force=force: not cluster.refusal(*force))
    wait_until("the losses to be accepted", lambda: not cluster.refusal("accept-losses"))
    mount = cluster.mount("reader")
    for name, data in files.items():
        if (got := read(mount / name, len(data) + 1)) != data:
            conclude(True, f"one copy of {name} is intact, but it reads as {got[:20]!r}")
    conclude(False, f"{len(files)} files are read from their last copies")
