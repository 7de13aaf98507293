# D6. An append beside a truncate left a hole of zeros

Status: fixed

## How it showed

One node appended lines while another emptied the file. Now and then the file began with zeros, which no order of the two calls gives.

## Cause

An append measures the file and then writes. If a truncate came in between, the write moved on to the new generation at its old offset.

## Fix

An append's records stay in the generation that it measured (`File::write_at_end`). A truncate that comes in between is then ordered after
it, and cuts it off wholly, in part or not at all. The measure waits for a bar, so that truncate's caller was alive after the append began.

A review found three holes in that, which are closed too.

- A buffered append goes by the size that its client remembers. A truncate kept appends out of the buffer only if the file was open on
  that client when it began. So `: > log` beside `echo >> log` on one buffered mount still left zeros. Now it also does so for a later open.
- A dead caller's truncate could arrive after its own client had been given a permit to buffer. Now no permit takes effect while a bar stands.
- An append that heard of a later generation heard of nothing else, so it could land below the late record of a dead writer whose clock was ahead.
  See [L3](L3-dead-write-replaces-later-one.md).

An append that is held up for some seconds can find its chunk compacted in a later generation, where no member may store it. It succeeds if a cut covers its offset. At first it asked for the size
instead, and so failed with `EIO` if the file had been emptied and then written again.

## Test

`an_append_beside_a_truncate_lands_before_it_or_after_it_and_leaves_no_hole`, in `node/tests/service/late_truncates.rs`, and
`an_append_that_is_held_up_while_…` beside it, and `node/tests/service/buffered_truncates.rs`.

## Cost

No more rounds. A file that is opened under a bar is not buffered until the bar has ended. An append that is held up can fail: see [L51](L51-held-up-append-fails.md).
