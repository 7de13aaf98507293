# Bugs found by the simulator, fault runs and fuzzing

## A failed write could make the vault's index look corrupt

Found by the vault's tests on the simulated disk. A write that failed part way through redb's header left it failing
its checksum, so a passing disk error would have wiped the server. The header now has two copies: see
[storage-engine.md](storage-engine.md).

## A leader whose disk hung stopped the metadata service

Found by a simulated test of a metadata node with a slow disk. The leader's heartbeats need no disk, so nobody replaced
it, and its vault took no more changes. It now hands over: see [metadata-service.md](metadata-service.md).

## Wiping most of a cluster just after its format allowed a second one

Found by a simulated test. The surviving server did not yet know that it was a voter, so it greeted the blank metadata
node too seldom to be noticed. Any node that is out of touch with its leader now greets every second.

## A committed truncate failed at the deadline

Found by the fault test with too many servers down. One request both committed the truncate and waited for its cut, under
the mount's deadline. The wait is now a request of its own, with none: `a_committed_truncate_outwaits_the_deadline`.

## Opening a name that was being renamed over gave ESTALE

Found by a fault run, with no fault. The file was buried between the kernel's lookup and its open, on both of the kernel's
tries. A file now lingers after its last name: `a_file_that_is_replaced_after_its_lookup_can_still_be_opened`.

## With two servers down, compaction made healed data unreadable

Found by five fault tests at once, each of which ends by killing two servers and reading everything. A compaction that
ran then reached exactly k members, so its record was neither complete nor absent, and it hid the chunk beneath it until a
member was replaced. That took a sixth of the grace, which the tests had set to an hour. A blocked reader now waits ten
seconds at most for a replacement.

## Two servers lost during a compaction hid a chunk for good

What was left of that bug once compaction checked first that it could finish: two of the 41 tests, at random. If one of the
two was the compactor, fewer than k survivors held its record, and nothing could ever decide it, though every older record
was intact. This was a hole in the design, which treats a compaction as any other write.

## A healthy cluster stayed degraded under steady truncates

Found by the test that kills leaders during creates, renames and truncates. A seat counted as awaiting healing while a peer
had news to collect, and every truncate is news to everyone. Only records count now.

## The ballast took up to 38% more disk

Found by the test of 50 checkpoints, whose limit is 15%. The file that holds room against a full disk was an eighth of what
was stored, rounded up to a power of two, and followed the peak. It is now a 64th.
