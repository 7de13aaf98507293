# L42. A later generation hid a dead write from an append

Status: fixed

## How it showed

By reading, and then in a member's tables. It was not staged from end to end.

## Cause

An append that races a truncate stays in its generation, and goes above the highest counter that it is told of ([L3](L3-dead-write-replaces-later-one.md)). In three places a member kept only the
higher of two versions, so one of a later generation took the place of a dead writer's higher counter: in the summary that stands for a crowded chunk's unread records, in a crowded chunk's merged
intents, and where one intent or record replaces an intent. The dead write could then land above the append.

## Fix

Wherever one version stands for two, it has the higher counter of both (`Version::upper_bound`).

## Test

`a_crowded_chunk_names_a_later_generation_with_the_highest_counter_of_any` and `a_later_generation_hides_no_intents_counter`, in `crates/store`.

## Cost

After a truncate or a new epoch, a writer whose clock is behind an earlier writer's may cost a member one more scan. No format changes.
