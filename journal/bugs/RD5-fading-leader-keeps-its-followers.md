# RD5. A leader whose link slowly degraded stopped all names

Status: fixed

Found by independent testing of the record of clients' calls, by a model. It came with 7a7763e3.

## How it showed

Only the leader's links got slower, over 30 s, until a round trip took 3.4 s. It ended its tenure, but nobody was elected, and `mkdir` gave `EIO` at the deadline. The same delay in one step cost 3 s.

## Cause

A follower's patience grows with the gaps between its leader's calls ([EX12](EX12-slow-network-stops-names.md)). The leader took every reply for a time-out and called again, always within that patience.

## Fix

That of [CK1](CK1-half-cut-leader-blocks-elections.md): a leader with no majority keeps silent by turns. It holds back entries as well as heartbeats, because a follower counts both as word from its leader.

## Test

`a_leader_whose_link_slowly_becomes_too_slow_is_replaced` in `consensus/tests/voters`, and the lasting fault `FadingLeader` in the simulator.
Without the fix, that test's voters have no leader after 200 s. Its first version also had an entry under way, and passed without the fix.

## Cost

Such a failover is slow, because every time-out has grown with the round trip: it takes 18 s in the test, and names waited 10 s in the first script. A leader whose round trip stays just under 3 s keeps the lead, and names are slow.
