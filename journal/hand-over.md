# Handing the lead to a metadata node that is slow

`fsck_counts_every_byte_and_names_each_range_that_is_out_of_reach_or_lost` failed once in a full run: `server remove --force` met its deadline of 15 s.
Its log looked like 22 s with no steady leader. In fact a storage server led nearly all that time. It tried three times to hand the lead to the metadata node,
each attempt ended its tenure about 1.3 s later, and each new tenure began the removal's wait of 6 s afresh.

## Why a hand-over fails

openraft gives the successor 0.7 s to sync the end of the leader's log. If it does not, some other voter is elected, which tries again 2 s later.
We chose the successor if it lacked at most 512 entries, which says nothing of its disk. The disk watchdog acts only at 2 s, so a disk between the two was offered the lead for ever.

The failure did not come again on real processes: 190 runs, 6 to 8 at a time, on a loaded machine. So a slow disk is the likely cause, and not a proven one.
In the simulator it gives the same pattern. With each of the metadata node's disk calls taking up to 1 s, and ten changes a second for 25 s, over 25 seeds:

| rule | attempts in all | most in one seed |
|---|--:|--:|
| as before | 50 | 7 |
| a leader that failed waits 30 s | 50 | 7 |
| the successor must first sync the log's present end within 0.1 s | 30 | 3 |

The back-off did nothing, because another node usually wins the election, and it remembers no failure. We kept the third rule. What remains is a sync of the successor's own ballot that is slow by chance.
A metadata node whose syncs always take over 0.1 s gets the lead only in a lull, which costs nothing: a storage server leads as well.
