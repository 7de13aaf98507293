# RD3. On a very slow network, a page fault outlasted many deadlines

Status: fixed

Found by independent testing of the core, by a model, at 0a51b52.

## How it showed

With 400 ms each way to the servers, a program that touched a mapping had no answer after two deadlines, and the log had no line.

## Cause

A mapped page is leased for 1.7 s, and a renewal is sent only once the last has been answered. Nearly every lease lapsed before its page could be served, and the fault tried again without limit.

## Fix

A fault that lapses keep overtaking fails at its deadline, and the log says why. The manual states the limit: mappings need a round trip of under 0.5 s.

No lease can work beyond a round trip of its own length. A longer one would make every writer wait that much longer for a dead node's mappings, on any network. Overlapping renewals would only move the limit to about 1.4 s, and each renewal also acknowledges all earlier notices, so they were not built.

## Test

[`rd3.py`](../../testing/scenes/tests/rd3.py), played by `as_root_a_fault_ends_over_a_network_too_slow_for_its_lease`. It allows six deadlines, because the kernel asks again after a failure. Without the fix a try can succeed by luck, so it failed in only two runs of three.

## Cost

On such a network, a fault that luck would have served later gets `SIGBUS`.
