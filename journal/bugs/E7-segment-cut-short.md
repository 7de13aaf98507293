# E7. A segment that was cut short made its store come and go for ever

Status: fixed

## How it showed

A full segment lost its last few KiB. The store opened, failed at the first read of them, and opened again, so it was never replaced.

## Cause

Opening checked only segments that were shorter than `segment_bytes`, but a full one runs past that by up to a batch.

## Fix

Opening checks every segment. The directory is then refused steadily, `status` names the file, and the server is replaced unless the file is put back.

## Test

`a_segment_that_is_cut_short_is_refused_even_if_it_still_has_its_full_length` in `vault/tests/vault/backups.rs`.

## Cost

One index lookup for each segment at opening. The whole server is rebuilt for the sake of a few KiB, as for any other cut file.
