# C31. A buffered write is lost at the end of a suspect file

Status: fixed

## How it showed

Seed 510919980, at `7c692985` and `156cb2c7`. A read failed because buffered writes had been lost, though no fault had reached that client. It looked like [A11](A11-saved-bytes-refused-after-a-loss.md), but the loss itself was needless.

## Cause

After a forced removal, `stat` shows [one byte more](../suspect-bytes.md#a-size-that-may-be-too-small) than a file has, and a write at that size is refused, since it would leave a gap. The check was made when the record was sent.

A buffered write has returned by then, so the refusal lost it, and everything else in the buffer. In the seed it would not even have left a gap: the byte before it was still on its way from the same buffer.

## Fix

The check is made during the call, or not at all. No write is buffered while the file's end is suspect, and one that was buffered earlier is not checked, because this node had shown no such size then.

To wait for earlier runs before the check would have cured the seed, but a write that did leave a gap would still have been accepted and then lost.

## Test

`a_write_at_a_suspect_end_is_refused_when_it_is_made_and_never_after_it_has_returned` in `sim/src/scenarios/serving.rs`. Before the fix, the write beyond the gap returned. No scene has a suspicion begin while writes are in the buffer.

## Cost

Such a file is unbuffered until it is truncated, or the losses are accepted.
