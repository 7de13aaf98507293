# E9. Running out of descriptors was reported as disk damage

Status: fixed

## How it showed

With no descriptor left, a server marked sound fragments as damaged, and `status` said to check its disk.

## Cause

The error's number was lost when the file's name was added to it, so `EMFILE` was not recognised.

## Fix

A failure to open a file is `Error::Open`, which is never damage. Only an error of the medium (`EIO`, `EBADMSG`, `EUCLEAN`) counts against the file.

## Test

`a_segment_that_cannot_be_opened_is_not_called_damaged` in `node/tests/service/disks.rs`.

## Cost

None. A store that cannot open a file for its checkpoint still closes, says why, and opens again by itself.
