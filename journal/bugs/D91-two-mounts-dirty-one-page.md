# D91. Two mounts that have dirtied one page wait for each other

Status: open, for a bare `munmap`. The wait is fixed.

## How it showed

Two mounts mapped one file, and each stored to a different byte of its first page. The first `msync` took 22.5 s. The bytes came out right.

## Cause

A page's write-back was answered only once the other mount had evicted that page. That eviction writes the other's page back, which waited for the first mount's eviction, and that for its own write-back.
Only the limit on an eviction ended it.

## Fix

No eviction waits for another node's eviction. Members acknowledge a write-back without waiting for the watchers of mapped pages. The mount then waits for those in a second round (`TellWatchers`), which needs no disk.
If an eviction of its own is under way, it answers the kernel first, and the next `msync`, `fsync` or `close` makes that round.

So a bare `munmap` that meets an eviction can return a moment before other nodes' mappings show its stores. Plain reads do show them. That cannot be avoided: if two nodes unmap one dirty page at once, neither page
can be evicted until its write-back has been answered, and the answer lets that `munmap` return.

| also considered | why not |
|---|---|
| Answer the kernel before the bytes are stored | It needs no new message, but `munmap` could return before a plain read elsewhere saw the stores. |
| Answer once a read shows the bytes | A page can have more runs than are sent at once, and the first ones wait for the watcher. |
| Acknowledge a notice once the page is locked | A store that waits for the write-back holds that lock, and maps the old page again. |

## Test

`two_mounts_that_have_dirtied_one_page_…` in `cli/tests/cluster/mounted/mappings.rs`, and the simulator's `write_back_beside_a_slow_eviction`, with the sabotage `WriteBackUntold`.

## Still open

Independent testing of the documented limits, by a model, at e16078b, counted the early `munmap` as a wrong answer. Letting only one node at a time map a file for writing would close it.
That was not reached. `known_bug_d91_…` plays [`d91.py`](../../testing/scenes/tests/d91.py).


Two more ways were worked out, and not built:

- **Store the other node's bytes into the page** instead of evicting it. That takes the page's lock, which a program's store holds while it waits for the write-back. So the cycle is the same.
- **Give each page to one node at a time.** No request tells of a first store, so that must hold for every page that is served beside an `O_RDWR` descriptor. Nodes that only read such a mapping would take its pages from each other at every touch, and the servers would need a new kind of lease.

One way was built, and taken out: **wait 0.3 s for the other nodes before the early answer.** By then the other node's eviction has the page locked, so nobody can read it. With one page, no store of 521 was missed, where the 7th had been, but each took 0.3 s.
With 16 pages, the 4th and the 6th were missed. An eviction locks one page at a time, and those behind it stay readable.

**Second reading, by a model.** Agreed that the wait failed, and that the cycle stands while two nodes may map one page for writing. To allow only one is a fix that is still to be tried.
