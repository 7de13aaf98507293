# E3. A voter from a file-level backup served a wrong tree, or panicked at every start

Status: fixed

## How it showed

The first part of `index` was copied eight seconds before the rest. Restored, the node led again with most names missing, or redb panicked.

## Cause

A page's checksum covers its vault and its number, but not its commit. So a page that redb had since reused passed under an old header. redb checks its own tree of
checksums only when it repairs.

## Fix

Opening has redb verify the whole tree before it parses any of it (`set_check_integrity_on_open`). A mismatch is corruption, and the index is rebuilt from `rows`. Each block of
`rows` now also carries its frame's checksum, so blocks of two generations of that file cannot make up one frame. The log already refused gaps. Servers and voters share this code.

A fragment that the copy lacks reads as zeros, fails its own checksums, and is healed.

## Test

`vault/tests/vault/backups.rs`: `an_index_with_parts_from_two_moments_is_rebuilt`, and `any_mix_of_files_and_of_their_parts_is_refused_or_gives_an_earlier_state`, which mixes every file.

## Cost

Each opening reads the whole index ([A20](A20-restart-reads-the-index.md)). The format of `rows` has changed. A server whose copy has a gap in its log refuses it, and must be given an empty directory.
