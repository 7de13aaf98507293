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
