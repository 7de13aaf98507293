# A second reading of the tests that changed with the mount

The far size, the watchdog, inode leases, anchors and suspect bytes changed or deleted existing tests in `crates/cli/tests` and `tools`. Someone who wrote none of that read each change since `1ce8a0a3`.

## Weaker, and restored

| test | what had been lost | now |
|---|---|---|
| `getcwd_gives_the_new_path_…`, under `stripeline run` | It was deleted with the library's `getcwd`, and with it `ENOENT` after another node's `rmdir`. | Both are back, as `getcwd_follows_another_mounts_moves_…`. |
| `a_stuck_writer_holds_up_no_other_descriptor_…` | It passes only with a second active user. | The old form is an expected failure of [D17](bugs/D17-unkillable-waits.md). |
| `wait_until_in` | It also took a thread at the read gate for one that waits in a request. So a test could kill a reader before its request had been made. | Only the gate's own test accepts the gate. |
| `Mapper` | It seeks to the end first, so none of its tests met a far size. | `the_first_fault_after_a_write_…` does. |
| The moved-mount tests in `unreachable.rs` | The check that a mount is right again once it is back. | Restored, for every case. |
| D5's append beside a truncate and a `stat` | 20 rounds had become 5. | 20. |
| K1's splice on a moved mount | 50 rounds, which stopped at the first zeros, had become 3. | 10. Each takes 2 s. |

## Weaker, and left

| test | what is no longer covered | why it stays |
|---|---|---|
| `an_open_ends_at_the_deadline_…` | Servers that distrust their clocks, and a file that is still open for writing. The assertions are the same. | Its scene needs a size from too few servers to give the bytes, and only trusted clocks allow that. |
| `with_too_many_servers_down_…` | Servers that distrust their clocks. The assertions are the same. | Likewise. On such servers the truncate fails before it begins, which this test does not check. |
| `with_three_copies_…` in `doubts.rs`, now at 2+2 | Writes in doubt at 1+2, with real processes. Upgraded clusters can still have that code. | `format` refuses it. The simulator and the service tests still run it. |
| D5's two expected failures, for an append that is killed or meets a write | They demanded a whole append, and now accept a prefix with a true count. | That is a weaker promise, not a weaker check of the same one. |

## As strict, or stricter

| test | why |
|---|---|
| C12's `flock` on a detached mount | The try now waits for the stopped threads, so they cannot stay stopped until it returns. They stop for 10 s, twice the limit that caused the bug. |
| `lock_files.rs` | Five or six scenes asked who is stopped by a lost lock. Now everyone is, and the test takes the one who was not: the stranger. It adds the kill, and a neighbour that must survive. |
| `accept-losses` in `faults/scene.rs`, `audit/storm.rs` and `recovery.rs` | The checkers still demand every acknowledged write. They cannot notice bytes that are marked suspect without need. `--trust-clocks` is true there, since the servers were killed. |
| `disguise_copy` in `recovery.rs` and `restore_disk` | Anchors would catch these old copies at the start, and the later defences that the tests are for would never run. Two new tests cover the anchors and the disks' positions. |
| `stalls.rs` and `preload.rs`, from 1+2 to 2+1 or 2+2 | They need a narrow code, not three copies. Their assertions are the same. |
| `…drop_the_replies_before_an_unseen_seek`, deleted | It tested a way of doing without a path to the mount, which is gone. |
| `flock_on_a_directory_of_a_mount_is_refused`, and D10's expected failure | The lock now works, and `directory_locks.rs` tests it. `sync_file_range` promises nothing, and the new test checks `fsync` after it. |
| `gate.rs`, `walks.rs`, the append positions, and the other former expected failures | They now demand the right answer where they accepted a refusal or a wrong one. |
