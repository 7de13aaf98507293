//! A file changes while another node has its bytes in its read cache. The history's checker judges every read.

use client::namespace::Access;
use cue::Cue;
use simhost::{Dice, Node};
use tokio::time::sleep;

use super::watches::Page;
use crate::cluster::{Cluster, Role};
use crate::traps::{SECOND, servers, set_paths};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

/// A cache of this capacity has blocks of 256 bytes, and keeps files of up to 2 KiB that are read in sequence.
const CAPACITY: usize = 16 << 10;
const SIZE: u64 = 2000;

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { trusts_clocks: true, read_cache: Some(CAPACITY), ..Plan::quiet(dice, "4+2", 7) }
}

/// Makes or overwrites a file, closes it, and waits until the service knows its size.
async fn put(writer: &Worker, name: &str, size: u64) {
    let mut writer = writer.on_same_client();
    if writer.open_existing(name).await.is_none() {
        writer.create(name, false).await.expect("all is well");
    }
    writer.write(0, size).await.expect("all is well");
    drop(writer);
    sleep(SECOND * 2).await;
}

/// A new descriptor on the same node, only for reading.
async fn open(node: &Worker, name: &str) -> Worker {
    let mut reader = node.on_same_client();
    reader.access = Access::READ;
    reader.open_existing(name).await.expect("all is well");
    reader
}

/// A writer that has made the file "a", and another node that caches.
async fn nodes(cluster: &Cluster, workload: &Workload, size: u64) -> (Worker, Worker, Node) {
    sleep(SECOND * 30).await;
    let machine = cluster.world.node("reader");
    let (writer, node) = (workload.worker(cluster).await, workload.worker_on(cluster, &machine).await);
    node.client.name_cache().enable(Box::new(|_| None));
    put(&writer, "a", size).await;
    (writer, node, machine)
}

/// Opens "a", and reads it until that comes from the cache.
async fn warm(cluster: &Cluster, node: &Worker) -> Result<Worker, Failure> {
    let (reader, before) = (open(node, "a").await, cluster.world.count_rare(Cue::ReadFromCache));
    for _ in 0..2 {
        reader.read(0, SIZE).await.expect("all is well");
    }
    match cluster.world.count_rare(Cue::ReadFromCache) > before {
        true => Ok(reader),
        false => Err(Failure::Error("a closed file was not cached".into())),
    }
}

/// The file is overwritten at the same size: by another node, by the reader's own, and while the reader cannot hear the service.
pub(crate) async fn overwrites(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, node, machine) = nodes(cluster, workload, SIZE).await;
    for changer in [&writer, &node] {
        let reader = warm(cluster, &node).await?;
        put(changer, "a", SIZE).await;
        open(&node, "a").await.read(0, SIZE).await.expect("all is well");
        reader.read(0, SIZE).await.expect("all is well");
    }
    let reader = warm(cluster, &node).await?;
    let (machine, everyone) = ([machine], Vec::from_iter(cluster.daemons().iter().map(|it| it.node.clone())));
    set_paths(cluster, false, &machine, &everyone);
    put(&writer, "a", SIZE).await;
    // The read is the first thing that the node does once it has a path again.
    let stores = Vec::from_iter(cluster.with_role(Role::Store).iter().map(|it| it.node.clone()));
    set_paths(cluster, true, &machine, &stores);
    reader.read(0, SIZE).await.expect("the storage servers can be reached");
    set_paths(cluster, true, &machine, &everyone);
    Ok(())
}

/// A page comes from the cache. Its watch lapses while the lease on the inode stands, and the page comes from the cache again.
/// Another node's write must still evict it.
pub(crate) async fn mapping_outlives_a_lapse(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let (writer, node, machine) = nodes(cluster, workload, SIZE).await;
    let reader = warm(cluster, &node).await?;
    let (handle, machine) = (reader.open.as_ref().expect("it is open"), [machine]);
    let (page, watch) = Page::watched(handle.id());
    let fault_from_cache = async || {
        let hits = cluster.world.count_rare(Cue::ReadFromCache);
        page.touch(handle, &watch).await;
        assert_eq!(cluster.world.count_rare(Cue::ReadFromCache), hits + 1);
    };
    fault_from_cache().await;
    for is_open in [false, true] {
        set_paths(cluster, is_open, &machine, &servers(cluster));
        // Only a cache that is in use keeps its term.
        for _ in 0..20 {
            sleep(SECOND / 5).await;
            reader.read(0, SIZE).await.expect("it is cached");
        }
    }
    assert!(!page.is_kept(), "the watch has lapsed");
    fault_from_cache().await;
    put(&writer, "a", SIZE).await;
    if page.is_kept() {
        return Err(Failure::Error("a page from the read cache is stale".into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;
    use crate::scenarios::regressions::passes_without_relays as passes;

    fn untrusted(dice: &Dice) -> Plan {
        Plan { trusts_clocks: false, ..plan(dice) }
    }

    fn fetches(cluster: &Cluster) -> u64 {
        cluster.world.count_rare(Cue::FetchedForCache)
    }

    /// Reads a whole file of this size through a new descriptor, 16 bytes at a time, in the order of the calls' keys.
    async fn read_in_order(node: &Worker, name: &str, size: u64, key: fn(u64) -> u64) {
        let (reader, mut calls) = (open(node, name).await, Vec::from_iter(0..size / 16));
        calls.sort_by_key(|&nth| key(nth));
        for nth in calls {
            reader.read(nth * 16, 16).await.expect("all is well");
        }
    }

    #[test]
    fn no_overwrite_is_missed_with_either_kind_of_clock() {
        passes(3, plan, overwrites);
        passes(3, untrusted, overwrites);
    }

    #[test]
    fn a_truncate_and_an_append_are_seen_with_either_kind_of_clock() {
        for plan in [plan, untrusted] {
            passes(2, plan, async |cluster, workload| {
                let (mut writer, node, _) = nodes(cluster, workload, SIZE).await;
                let reader = warm(cluster, &node).await?;
                writer.create("a", false).await.expect("all is well");
                writer.write(SIZE, 10).await.expect("all is well");
                reader.read(0, SIZE + 100).await.expect("all is well");
                writer.open = None;
                sleep(SECOND * 2).await;
                warm(cluster, &node).await?;
                writer.create("a", false).await.expect("all is well");
                writer.truncate(SIZE / 2).await.expect("all is well");
                reader.read(0, SIZE).await.expect("all is well");
                Ok(())
            });
        }
    }

    /// A write that failed before the truncate could still land on them.
    #[test]
    fn bytes_that_a_truncate_has_left_are_not_kept_until_they_are_written_again() {
        passes(1, plan, async |cluster, workload| {
            let (mut writer, node, _) = nodes(cluster, workload, SIZE + 100).await;
            writer.create("a", false).await.expect("all is well");
            writer.truncate(SIZE).await.expect("all is well");
            writer.open = None;
            sleep(SECOND * 2).await;
            assert!(warm(cluster, &node).await.is_err());
            put(&writer, "a", SIZE).await;
            warm(cluster, &node).await.map(drop)
        });
    }

    #[test]
    fn a_later_open_reads_with_no_storage_server() {
        passes(1, plan, async |cluster, workload| {
            let (_, node, machine) = nodes(cluster, workload, SIZE).await;
            drop(warm(cluster, &node).await?);
            sleep(SECOND * 60).await;
            let (reader, machine) = (open(&node, "a").await, [machine]);
            set_paths(cluster, false, &machine, &servers(cluster));
            assert_eq!(reader.read(0, SIZE + 1).await, Some(()));
            set_paths(cluster, true, &machine, &servers(cluster));
            Ok(())
        });
    }

    #[test]
    fn a_page_from_the_cache_is_watched_anew_after_a_lapse() {
        passes(3, plan, mapping_outlives_a_lapse);
    }

    #[test]
    fn only_the_first_fault_in_a_chunk_needs_a_storage_server() {
        passes(1, plan, async |cluster, workload| {
            let (_, node, machine) = nodes(cluster, workload, SIZE).await;
            let (reader, machine) = (warm(cluster, &node).await?, [machine]);
            let handle = reader.open.as_ref().expect("it is open");
            let (page, watch) = Page::watched(handle.id());
            let wanted = handle.read(500, 100).await.expect("all is well");
            page.touch(handle, &watch).await;
            set_paths(cluster, false, &machine, &servers(cluster));
            let fault = tokio::time::timeout(SECOND, handle.read_watched(watch, 500, 100)).await;
            assert_eq!(fault.expect("it sends nothing").ok(), Some(wanted));
            set_paths(cluster, true, &machine, &servers(cluster));
            Ok(())
        });
    }

    #[test]
    fn ranks_that_come_together_or_late_share_one_fetch_of_each_chunk() {
        for plan in [plan, untrusted] {
            passes(1, plan, async |cluster, workload| {
                let (_, node, _) = nodes(cluster, workload, SIZE).await;
                let rank = async |nth: u32| {
                    sleep(SECOND * (nth / 4 * 10)).await;
                    open(&node, "a").await.read(0, SIZE).await.expect("all is well");
                };
                join_all((0..16).map(rank)).await;
                assert_eq!((fetches(cluster), cluster.world.count_rare(Cue::ReadFromCache)), (2, 16));
                Ok(())
            });
        }
    }

    #[test]
    fn small_reads_in_any_order_come_mostly_from_blocks() {
        let orders: [fn(u64) -> u64; 4] = [|nth| nth, |nth| !nth, |nth| nth % 8, |nth| nth * 7919 % 127];
        for order in orders {
            passes(1, plan, async |cluster, workload| {
                let (_, node, _) = nodes(cluster, workload, SIZE).await;
                read_in_order(&node, "a", SIZE, order).await;
                let hits = cluster.world.count_rare(Cue::ReadFromCache);
                assert!(fetches(cluster) <= 8 && hits >= 90, "{hits} of 125 in {} fetches", fetches(cluster));
                Ok(())
            });
        }
    }

    #[test]
    fn a_slab_in_small_calls_is_fetched_only_at_its_second_pass() {
        passes(1, plan, async |cluster, workload| {
            let (_, node, _) = nodes(cluster, workload, SIZE).await;
            let mut fetched = Vec::new();
            for _ in 0..4 {
                let reader = open(&node, "a").await;
                for offset in (560..1360).step_by(16) {
                    reader.read(offset, 16).await.expect("all is well");
                }
                fetched.push(fetches(cluster));
            }
            assert!(fetched[0] == 0 && fetched[1] > 0 && fetched[3] == fetched[2], "{fetched:?}");
            Ok(())
        });
    }

    #[test]
    fn a_large_file_is_streamed_past_the_cache_and_a_sweep_of_it_evicts_nothing_that_is_shared() {
        const LARGE: u64 = 2 * CAPACITY as u64;
        let plan = |dice: &Dice| Plan { span: LARGE, names: 2, ..plan(dice) };
        passes(1, plan, async |cluster, workload| {
            let (writer, node, _) = nodes(cluster, workload, SIZE).await;
            put(&writer, "b", LARGE).await;
            warm(cluster, &node).await?;
            warm(cluster, &node).await?;
            let before = fetches(cluster);
            read_in_order(&node, "b", LARGE, |nth| nth).await;
            assert_eq!(fetches(cluster), before);

            read_in_order(&node, "b", LARGE, |nth| !nth).await;
            let once = fetches(cluster);
            warm(cluster, &node).await?;
            assert_eq!(fetches(cluster), once);
            read_in_order(&node, "b", LARGE, |nth| !nth).await;
            assert!(once > before && fetches(cluster) > once, "the cache held more than its capacity");
            Ok(())
        });
    }
}
