# L55. With one parity, a former's fragment of a compaction is wasted, or hides a write

Status: fixed

## How it showed

Seed 510918310 with `--bent`, at `7c692985` and `156cb2c7`, never healed. It looked like [L4](L4-one-loss-blocks-saved-bytes.md), but the record was a compaction, at 2+1, and the file could be read.

1. Every member stages the compaction. The compactor loses power before it stores its own fragment, and is replaced.
2. Another member is destroyed.
3. The compactor returns, as a former. Two fragments are left, which is enough, but it hands out none that is only staged.

## Cause

[L52](L52-compaction-in-doubt-at-one-parity.md) made a staged compaction no source, because a former and an old disk could otherwise decode one over a write that had been read.

That guarded the wrong step. While the first fix below was tried, the model's walks took another course, and found the same harm with fragments that are *held*, which the code allowed:

1. A failed write is filled in beneath the compaction, and is marked.
2. One member goes back to a disk that holds the compaction. A former holds it too.
3. The settler decodes it from those two, and fills it in. The write is hidden.

This was seen in the model only. It takes a failed write, a change of hands and an old disk that the service does not notice.

## Fix

| attempt | outcome |
|---|---|
| A successor stages its former's staged fragment, unless it knows of a higher floor. | One more special rule and a new field, and the walks found the scene above. Dropped. |
| Staged fragments are sources, as a write's are. No compaction is filled in beneath a raised floor, as in [L54](L54-old-disk-revives-a-compaction.md), and two members must know it. | S6 fails in 27 steps. An old disk that holds the write never takes its fill, and so raises no floor. A successor catches up from that member alone, and they are the two. |
| **The same, but neither of the two may be waiting for its formers.** | Passes. |

With one parity, a write beneath the compaction needs every seat, and each seat that takes it raises the floor. Of two seats that know of no such floor, one has lost nothing. So it has not taken the write, and since it knows the compaction, it refuses the write from now on.

L52's special rules are gone: no member frees a staged compaction for a record beneath it, and the settler no longer has members store theirs. That also spares each stored record a search of a table.

## Test

`with_one_parity_a_compaction_is_decided_from_what_a_former_has_staged` in `sim/src/scenarios/compactions.rs` failed before the fix, as the seed did. The hidden write has no scene, only the settler's verdict in `store/src/workers/decide.rs`.

In the model, `aside-old-disk-2+1` (7,177,128 states), `aside-old-move-2+1` (16,189,036) and 150,000 walks pass. Each of the three `without-aside-*` fails S6.
One bound of the model became narrower: at one parity a member no longer stages a write beneath its floor. In the code it does, but its answer names the floor, and the writer needs every member's answer, and so sends no record.

## Cost

With one parity, a compaction beneath a raised floor can now only be dropped. Beside a lost server, that waits for `server remove`: see [W2](W2-compaction-and-former-wait-for-each-other.md).
