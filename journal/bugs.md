# Bugs found by the simulator, fault runs and fuzzing

## A failed write could make the vault's index look corrupt

Found by the vault's tests on the simulated disk. A write that failed part way through redb's header left it failing
its checksum, so a passing disk error would have wiped the server. The header now has two copies: see
[storage-engine.md](storage-engine.md).
