"""Two nodes store alternate columns of a sparse file. Both msyncs fail in an outage, and both are repeated.

Control: each node has half of the page instead.
"""

from failed_msyncs import Stage, open_and_map, succeeds
from verdict import CONTROL, conclude

stage = Stage()
mappings = [open_and_map(file)[1] for file in (stage.here, stage.there)]
for rank, pages in enumerate(mappings):
    for at in range(rank * 2048, (rank + 1) * 2048, 16) if CONTROL else range(rank * 8, 4096, 16):
        pages[at : at + 8] = b"x" * 8
stage.fail_msync(*mappings)
said = [succeeds(pages.flush) for pages in mappings]
conclude(not all(said), f"whether each repeated msync succeeded: {said}")
