"""Two of four servers are lost for good, and the metadata quorum with them. The operator runs `recover`, and adds two
servers. `status` must then name a way out, and no `server remove` that it advises may be refused.

Control: one of the two comes back.
"""

import re
import shutil

from cluster import BINARY, SCRATCH, Cluster, run
from verdict import CONTROL, comes_true, conclude, wait_until

cluster = Cluster(6)
*first, _, _ = everyone = cluster.daemons
cluster.daemons, cluster.servers = first, first[1:]
mount = cluster.launch().mount("mount")
for number in range(8):
    (mount / f"file{number}").write_bytes(bytes([number]) * 5000)
cluster.wait_until_healthy()
lost = {server: cluster.rows(server)[0] for server in cluster.servers[: 1 if CONTROL else 2]}
run(BINARY, "backup", SCRATCH / "backup")
cluster.kill(*first)
for entry in cluster.disk(cluster.meta).iterdir():
    shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
run(BINARY, "recover", f"--dir={cluster.disk(cluster.meta)}", "--from", SCRATCH / "backup", "--yes")
cluster.start(*(daemon for daemon in everyone if daemon not in lost))

wait_until("the lost servers to be awaited", lambda: sum(row["awaited"] for row in cluster.rows()) == len(lost))
advised = set()


def follow_advice():
    """Gives the first command of each finding, if that removes a lost server. It never says that it is done."""
    for finding in cluster.status().get("findings", []):
        for command in re.findall(r"`stripeline ([^`]+)`", finding)[:1]:
            advised.add(command)
            for server, row in list(lost.items()):
                if command.startswith("server remove") and (row["id"] in finding or row["address"] in finding):
                    del lost[server]
                    if refusal := cluster.refusal("server", "remove", row["id"], *["--force"] * ("--force" in command)):
                        conclude(True, f"status says {finding!r}, but that gives {refusal!r}")


comes_true(follow_advice, 12)
conclude(not any(command.startswith(("salvage", "server remove")) for command in advised), f"status advises {advised}")
