# FE4. Notes that a build between releases had stored could not be read

Status: no bug

Found by independent testing of the fixes to restores, by a model, at 453686d.

## How it showed

A cluster of `55c2ae1` had restored a file from the trash. After an upgrade, `trash restore` timed out, and a metadata restore never finished.

## Why it stays

Both builds call their disk format 12, and a file's note gained fields between them. The rows for requeued jobs and lost buffers changed too. Format 12 had not been released, and no released format has those tables. To keep such a cluster's files, copy them out before changing builds.

**Second reading, by a model.** Agreed that no release is affected: format 11 has none of those tables. But the build accepts such a directory and then hangs. CONTRIBUTING.md asks for a new format number after each change, which would let it refuse.
