# How members learn what they lack

**The problem.** A member must find the records that it missed, and a restarted one must inherit what a witness
set knows, in seconds however much is stored. Members do so by following one another's header logs. Done
plainly, each header crosses the network n(n-1) = 90 times at 8+2. At about 60 bytes each that is 5 KB and 90
index lookups for each record: 11% on top of a 47,008-byte write, against 10 index updates to store it. (This
is arithmetic; the plain version was never built.)

**Options.**

1. Follow a ring, or a random peer each time. Fewer messages, but a joiner needs a cursor into a whole witness
   set, and any of its peers may be the silent one.
2. Compare digests of ranges. No cursors, but the cost grows with what is stored.
3. Let the mark say who holds the record. The writer has seen the acknowledgements anyway. A source then leaves
   out of a follower's page whatever that follower acknowledged in this epoch, and still moves its cursor on.

**Chosen:** 3. A healthy cluster sends no headers between members at all, and with one server dead or slow only
that server gets any. Followers wait on the source for news, so an idle cluster asks each peer once in 20 s.

**Why it is safe.** The cursor lives on the same disk as the fragment, and passes an entry only after the
fragment was acknowledged. So no copy of that disk, however old, has the cursor without the record.

**Traps found on paper.**

- If unmarked records were in the log, a cursor could pass one before its fragment arrived. An old disk would
  then have neither. So the log holds only marked records and facts, and a joiner first reads each peer's whole
  table of unmarked records.
- A joiner must get marks even for records that it holds. Otherwise it lacks a reclaimed record without knowing
  the mark that covers it, and counts towards that record being absent. So nothing is left out for a joiner.
- Naming a log's incarnation is not needed. A position is (epoch, count), and every start has a new epoch.
  A peer whose cursor lies beyond the end of the log, in an epoch before this run, shows that the disk went back.
- The log needs no trimming: an entry goes with its record, and whatever covers that record is logged later.
