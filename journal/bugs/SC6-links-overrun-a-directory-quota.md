# SC6. Hard links carried any amount into a directory's quota

Status: fixed

## Who found it

Independent testing of the trash, quotas and confined mounts, by a model, at e16078b.

## How it showed

`cp -al run project/; rm -r run` left 41 files and 40 MiB under limits of 5 and 4 MiB.

## Cause

Each link was checked alone, and charged nothing. The charge moved at the unlink, which is never refused.

## Fix

A link or a rename that would leave a file's names on both sides of a limited directory gives `EXDEV` (`quota/edges.rs`). Before a directory crosses such an edge, the leader searches it for such files. Charging every directory that has a name was rejected, because it needs other stored counters.

## Test

`a_files_names_stay_on_one_side_of_a_limited_directorys_edge`, in `node/tests/service/quotas.rs`.

## Cost

Such links are refused even if they would fit. Moving a tree across an edge reads all its entries; not measured. The search is not atomic with the rename, so a link that is made in between is missed.
