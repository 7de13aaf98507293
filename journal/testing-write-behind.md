# Testing write-behind and spare seats together

Both mechanisms change what a returned write means, so they were tested together, on real processes, from the manual alone: the tests' author read neither the source nor the design entries.
[The promise check](../testing/audit/STREAMS.md) records every call of a small main job under faults, and judges each byte.
