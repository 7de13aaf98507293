# Nodes that come back at other addresses

Voters called one another at the addresses in Raft's membership. Only a quorum can change that, so when most voters had moved, the metadata service stopped, in silence.
And a server that registered at another's old address marked that one as gone, so swapping two started a rebuild.

| Option | Why, or why not |
|---|---|
| A command that rewrites the membership on stopped nodes | The operator must list every address, on every voter, without a slip. |
| Voters learn addresses only from the messages that they get | When all have moved, no message arrives. |
| Addresses with version numbers, kept on disk | An old disk would announce a version that others have seen, and be ignored. |
| **Hints in memory, with a time to live, passed on by nodes that have no leader** | Chosen. Every Raft message already names its receiver, so a wrong hint is harmless, and needs no ordering beyond "later news wins". |

Requests to storage servers name a group and an epoch. A server takes part in no epoch from before it started, and the registration that gives it a new one also removes any other
server from its address. So a request that reaches the wrong server is refused.

An empty address in a group already meant "this former is gone for good", which ends a replacement's wait for it. A server that has only lost its address to a known one
is therefore listed as "(unknown)", and is still waited for.

**A wrong guess.** We first compared voters by address and id together. A voter that had registered at its new address, but not yet answered Raft there, then looked like a stranger
and lost its seat. The test demands that no vote changes hands, and saw that in its third seed. Servers are now compared by id alone.
