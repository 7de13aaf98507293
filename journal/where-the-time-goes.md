# Where the time goes, with claims, spare seats and lanes

The table before these changes is [here](where-the-time-goes-651906b3.md).

## Questions for separate machines

1. Does write-behind under real claims keep the 1.7 times that its stand-in gained, and where does the rest of the time go? On one machine all daemons share the cores and the round trip is 50 µs, so it cannot tell.
   The smallest cluster with the same code and the same load on each machine is 32 servers and 32 clients.
