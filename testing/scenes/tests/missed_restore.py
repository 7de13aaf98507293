"""What the scenes of M4 share: five of six voters are put back from copies, and the sixth returns later with the
history that was undone. It must be made anew, and the service must keep what it has done since."""

import os
import shutil

from cluster import SCRATCH, Cluster, host_of, run
from jobs import Job
from verdict import CONTROL, comes_true, conclude, wait_until


def leader(cluster):
    return host_of(cluster.status().get("leader") or "")


def raise_term(cluster, voters):
    for _ in range(3):
        cluster.start(*voters)
        wait_until("a leader", lambda: leader(cluster))
        cluster.kill(*voters)


def put_back(cluster, voter):
    """As when a whole machine is restored, no anchor is left to show that the copy is old."""
    folder = cluster.disk(voter) / "voter"
    shutil.rmtree(folder)
    run("cp", "-a", SCRATCH / f"{voter}.copy", folder)
    shutil.rmtree(cluster.anchors(voter))
    for birthmark in cluster.disk(voter).glob("*/born-*"):
        birthmark.unlink()


def play(is_ahead):
    cluster = Cluster(5).launch()
    mount = cluster.mount("mount")
    *rest, late = everyone = cluster.daemons
    (mount / "first").mkdir()
    cluster.kill(*everyone)
    for voter in everyone:
        run("cp", "-a", cluster.disk(voter) / "voter", SCRATCH / f"{voter}.copy")

    if is_ahead:
        raise_term(cluster, everyone)
    cluster.start(*everyone)
    cluster.wait_until_healthy()
    for number in range(50):
        (mount / f"forgotten{number}").mkdir()
    cluster.wait_until_healthy()
    cluster.kill(*everyone)

    for voter in everyone if CONTROL else rest:
        put_back(cluster, voter)
    if not is_ahead:
        raise_term(cluster, rest)
    cluster.start(*rest)
    (mount / "kept").mkdir()

    # While the others cannot hear each other, only the late one can win an election.
    for voter in rest if is_ahead else []:
        cluster.network.hold(voter, [other for other in rest if other != voter])
    cluster.start(late)
    comes_true(lambda: not is_ahead or leader(cluster) == late, 6)
    cluster.network.release()
    is_whole = comes_true(lambda: (now := cluster.status()).get("voters_whole") and now["health"] == "ok", 100)
    cluster.kill(*rest[:2])
    names = Job(lambda: sorted(os.listdir(mount))).outcome()
    conclude(not is_whole or names != ["first", "kept"], f"all vote again: {is_whole}; with two down, ls gives {names}")
