# Placing spare seats

[Spare seats](spare-seats.md) began as a code that had to be named by hand, and that placement treated like any other. This entry is about how many a cluster gets, and who sits in them.

## How many

`Code::with_spares_for` takes the least of three bounds.

| bound | at 16+4 | why |
|---|--:|---|
| The failure domains, less two | 8 on 30 domains | A drain needs a domain outside the group. At first only that one was left, and a test of 13 servers that lost two never became healthy again, though its dense code had. |
| Twice the parities | 8 | Every seat keeps a row for every record, and a group's idle messages grow with the square of its seats. More were not measured. |
| K - M - 2 | 10 | At K - M - 1 a read beside untrusted clocks asks one more member. So 4+2 gets none, though 4+2+1 is a valid code. |

The wish is a replicated row. A cluster without the row wants them, so an upgraded cluster gets them too.
The stored record of a format could not take a new field, since released disks have it, and so the wish has a command of its own.

A growing cluster gets more. Each number is a code with its own groups, which stay until their files are migrated. To add one seat for each new server would make eight sets of groups between 21 and 29 servers.
The number therefore rises only when it doubles or reaches its bound: 1, 2, 4, 8. Spare seats could instead be added to a group that exists, but a record's header fixes its code, and so its quorums.

## Two tiers

The first twenty seats take nearly all the bytes, so those must be even, and an even total says little. Each tier is placed as a dense code would be, with the other tier's domains barred.
That needed no new search. With one domain to spare, a seat's only taker may have its quota of that tier, and a drain would never end. So a last pass moves a leaver's seats whatever the quotas.

After eight of 64 servers are replaced one by one, each of the others has 22 to 24 first seats, and 22 or 23 after levelling. The mean is 22.9.

## Disjoint cores

Five dead in a core of nine stop its group. The odds are hypergeometric, for 8 dead of 64.

| cores | some group stops | cost |
|---|--:|---|
| 64, at random | 4.8% | |
| Windows of nine, three apart (on paper) | about 1.5% | |
| **7 disjoint ones, each shared by nine or ten groups** | **0.55%** | One server is in no core. At worst, on 35 servers, eight are in none, and the others take 1.3 times their share of small writes. |
| New files also leave out the wide groups that are stopped (not built) | never, for new files | `fsck` recovers a forgotten file's layout from its id and the list of groups, and could not know which were left out. |

When it does happen, a seventh of the groups stop and not one, which is the same to a checkpoint. No quorum rule could do better, because a narrow record has then lost five of its nine fragments.

**The gain wears off.** A lost server's nine core seats go to nine successors, so one core becomes nine that are nearly alike. One successor for all would keep them together, but any server is already in 44% of those groups.
Levelling moves a core's seat only if no other will do, so doubling a cluster of 64 leaves at most 15 cores.

## First chunks

A 5+4 group cannot have spare seats, and four dead stop it until they are replaced, about ten seconds later.

| option | why not, or why |
|---|---|
| No narrow group for the first chunk | A file of 64 KiB to 4 MiB would cost 20 messages in place of 9, and a truncate 28. |
| 7+4+2 | It stops only with six dead. But it has no core, so a read asks seven or eight members in place of five. |
| **New files take the next group that is not short** | The leader commits the list when it changes. `fsck` finds a first chunk's group by looking, so nothing else changes. |

A file that exists when the servers die can still wait for the replacement: 1% of files, with 8 of 64 dead.
