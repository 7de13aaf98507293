//! Holes, `st_blocks` and what a file is charged, against a map of every byte.

use std::ops::Range;

use client::namespace::{Access, AccountKind, GetUsage, OpenOptions, ROOT};
use client::{Client, Handle, Sought};
use layout::Layout;
use protocol::FileId;
use protocol::allocation::HOLE_BLOCK;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::traps::{SECOND, servers, set_paths};
use crate::workload::Workload;
use crate::{Failure, Plan};

const NAME: &str = "sparse";
const SPAN: u64 = 64 * HOLE_BLOCK;

pub(crate) fn plan(code: &'static str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| {
        let plan = Plan::quiet(dice, code, servers);
        let chunk = 20_000u32.next_multiple_of(plan.unit * plan.code.k() as u32);
        Plan {
            chunk,
            page: 1024,
            buffered: false,
            relays: false,
            compact_after: SECOND,
            compact_slack: 0,
            ..plan
        }
    }
}

/// What is known of each of the [`SPAN`] bytes from `base` on. The file has no data elsewhere.
struct Oracle {
    base: u64,
    size: u64,
    layout: Layout,
    is_written: Vec<bool>,
    /// A compaction fills the gaps between a chunk's records with zeros.
    may_be_filled: Vec<bool>,
}

impl Oracle {
    fn of(file: &Handle, base: u64) -> Self {
        let none = vec![false; SPAN as usize];
        Self { base, size: 0, layout: file.layout().clone(), is_written: none.clone(), may_be_filled: none }
    }

    fn indices(&self, range: Range<u64>) -> Range<usize> {
        let index = |offset: u64| offset.saturating_sub(self.base).min(SPAN) as usize;
        index(range.start)..index(range.end)
    }

    async fn write(&mut self, file: &Handle, range: Range<u64>) {
        let indices = self.indices(range.clone());
        file.write(range.start, &vec![1; indices.len()]).await.expect("all is well");
        self.size = self.size.max(range.end);
        self.is_written[indices.clone()].fill(true);
        self.may_be_filled[indices].fill(true);
        for piece in self.layout.pieces(range) {
            let chunk = self.indices(self.layout.chunk_at(piece.chunk.start));
            let chunk = &mut self.may_be_filled[chunk];
            let ends = chunk.iter().position(|&is| is).zip(chunk.iter().rposition(|&is| is));
            ends.into_iter().for_each(|(first, last)| chunk[first..last].fill(true));
        }
    }

    /// The least and the most bytes that may count as data.
    fn allocated(&self) -> std::ops::RangeInclusive<u64> {
        let count = |bytes: &[bool]| bytes.iter().filter(|&&is| is).count() as u64;
        count(&self.is_written)..=count(&self.may_be_filled)
    }

    /// Demands that no written byte is in a hole, or missing from `st_blocks`. Returns the holes, and those blocks in bytes.
    async fn check_safe(&self, observer: &Client, id: FileId) -> Result<(Vec<Range<u64>>, u64), Failure> {
        let (file, mut holes, mut offset) =
            (observer.open_for(id, Access::READ).await.expect("all is well"), Vec::new(), 0);
        while offset < self.size {
            let (size, hole) = file.seek(Sought::Hole, offset).await.expect("all is well");
            let (_, data) = file.seek(Sought::Data, hole).await.expect("all is well");
            if size != self.size || hole < offset || self.is_written[self.indices(hole..data)].contains(&true)
            {
                return Err(Failure::Error(format!(
                    "a seek from {offset} takes {hole}..{data} of {size} bytes for a hole"
                )));
            }
            holes.push(hole..data);
            offset = data;
        }
        let shown = observer.stat(id).await.expect("all is well").allocated.unwrap_or(self.size);
        match self.allocated() {
            truth if shown < *truth.start() => {
                Err(Failure::Error(format!("stat shows {shown} bytes of {truth:?}")))
            }
            _ => Ok((holes, shown)),
        }
    }

    /// Demands too that nothing else counts as data, and returns what the file is charged.
    async fn check_tight(&self, observer: &Client, id: FileId) -> Result<u64, Failure> {
        let ((holes, shown), charged) = (self.check_safe(observer, id).await?, charged(observer).await);
        let truth = self.allocated();
        assert!(
            truth.contains(&shown) && truth.contains(&charged),
            "{shown} shown and {charged} charged, of {truth:?}"
        );
        for block in (self.base..self.size).step_by(HOLE_BLOCK as usize) {
            let may_be_data = self.may_be_filled[self.indices(block..block + HOLE_BLOCK)].contains(&true);
            assert!(
                may_be_data || holes.iter().any(|hole| hole.contains(&block)),
                "{block} is in none of {holes:?}"
            );
        }
        Ok(charged)
    }
}

async fn client(cluster: &Cluster, workload: &Workload, name: &str) -> Client {
    workload.worker_on(cluster, &cluster.world.node(name)).await.client
}

async fn open(client: &Client) -> Handle {
    client.create_path(NAME, OpenOptions::default()).await.expect("all is well")
}

async fn charged(client: &Client) -> u64 {
    let page = client.ask(GetUsage { kind: AccountKind::User, directory: ROOT, from: 0 }).await;
    page.expect("all is well").rows.iter().map(|row| row.used.bytes).sum()
}

/// Each server misses another write, and cannot hear of it from its peers.
pub(crate) async fn every_member_lacks_a_record(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (observer, writer) =
        (client(cluster, workload, "observer").await, client(cluster, workload, "writer").await);
    let (file, all) = (open(&writer).await, servers(cluster));
    let (id, mut oracle) = (file.id(), Oracle::of(&file, 0));
    oracle.write(&file, SPAN - 1..SPAN).await;
    // By then the metadata node leads, and so needs no path between storage servers.
    sleep(SECOND * 20).await;
    // A client would send the missing fragment as soon as it could, so each write has its own.
    let (mut clients, mut files) = (Vec::new(), Vec::new());
    for nth in 0..all.len() {
        clients.push(client(cluster, workload, &format!("writer{nth}")).await);
        files.push(open(&clients[nth]).await);
    }
    (1..all.len()).for_each(|nth| set_paths(cluster, false, &all[..nth], &all[nth..=nth]));
    for (nth, file) in files.into_iter().enumerate() {
        set_paths(cluster, false, &all[nth..=nth], &[cluster.world.node(&format!("writer{nth}"))]);
        oracle.write(&file, nth as u64 * 50_000 + 9000..nth as u64 * 50_000 + 9100).await;
    }
    drop(file);
    sleep(SECOND * 3).await;
    let verdict = oracle.check_tight(&observer, id).await;
    let writers = Vec::from_iter((0..all.len()).map(|nth| cluster.world.node(&format!("writer{nth}"))));
    set_paths(cluster, true, &all, &[&all[..], &writers].concat());
    assert_eq!(verdict?, 100 * all.len() as u64 + 1);
    observer.remove_path(NAME).await.expect("all is well");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{DIR, Role};
    use crate::inspection;
    use crate::scenarios::regressions::passes;
    use cue::Cue;

    #[test]
    fn data_is_found_though_no_member_has_all_of_it() {
        passes(3, plan("2+2", 5), every_member_lacks_a_record);
    }

    /// Writes, truncates and closes at random, while one server at a time is cut off from the writers or restarts.
    async fn churn(cluster: &Cluster, workload: &Workload, base: u64) -> Result<(), Failure> {
        let (dice, observer, mut ranks) =
            (cluster.world.dice(), client(cluster, workload, "observer").await, Vec::new());
        let machines = ["a", "b"].map(|name| cluster.world.node(name));
        for name in ["a", "b"] {
            ranks.push((client(cluster, workload, name).await, None));
        }
        let first = open(&observer).await;
        let (id, mut oracle) = (first.id(), Oracle::of(&first, base));
        drop(first);
        for _ in 0..5 {
            let victim = dice.pick(&cluster.with_role(Role::Store));
            set_paths(cluster, false, std::slice::from_ref(&victim.node), &machines);
            for _ in 0..12 {
                let (rank, slot) = &mut ranks[dice.range(0..=1)];
                let (file, offset) = (open(rank).await, base + dice.range(2 * HOLE_BLOCK..SPAN - 30_000));
                match dice.range(0..=9) {
                    0 | 1 => {
                        observer.truncate(id, offset).await.unwrap();
                        let gone = oracle.indices(offset..u64::MAX);
                        oracle.is_written[gone.clone()].fill(false);
                        oracle.may_be_filled[gone].fill(false);
                        oracle.size = offset;
                    }
                    2 => {
                        file.extend(offset).await.unwrap();
                        oracle.size = oracle.size.max(offset);
                    }
                    // These make a compaction worth its while, which the next checks race with.
                    3 => {
                        for nth in 0..12 {
                            oracle.write(&file, offset + nth * 9..offset + nth * 9 + 3000).await;
                        }
                    }
                    _ => oracle.write(&file, offset..offset + dice.spread(1..=30_000)).await,
                }
                oracle.check_safe(rank, id).await?;
                *slot = dice.chance(0.3).then_some(file);
                sleep(dice.millis(1..=1500)).await;
                oracle.check_safe(&observer, id).await?;
            }
            set_paths(cluster, true, std::slice::from_ref(&victim.node), &machines);
            ranks.iter_mut().for_each(|(_, slot)| *slot = None);
            cluster.hold_down(&victim, dice.millis(1..=3000)).await;
            oracle.check_safe(&observer, id).await?;
            sleep(SECOND * 20).await;
            for client in [&observer, &ranks[0].0] {
                oracle.check_tight(client, id).await?;
            }
        }
        assert!(cluster.world.count_rare(Cue::Compaction) > 0);
        observer.remove_path(NAME).await.unwrap();
        Ok(())
    }

    #[test]
    fn holes_match_a_byte_map_through_writes_truncates_compactions_and_faults() {
        passes(3, plan("2+2", 6), async |cluster, workload| churn(cluster, workload, 0).await);
    }

    #[test]
    fn holes_match_a_byte_map_far_into_a_file_with_narrow_records() {
        passes(2, plan("6+2", 9), async |cluster, workload| churn(cluster, workload, 1 << 40).await);
    }

    #[test]
    fn no_hole_is_found_where_a_member_that_missed_a_truncate_has_just_shown_data() {
        passes(1, plan("2+2", 4), async |cluster, workload| {
            let copier = client(cluster, workload, "copier").await;
            let (file, all, machine) =
                (open(&copier).await, servers(cluster), [cluster.world.node("copier")]);
            file.write(0, b"cut off").await.unwrap();
            sleep(SECOND * 20).await;
            let others = cluster.daemons().into_iter().map(|it| it.node.clone()).filter(|it| *it != all[0]);
            let others = Vec::from_iter(others);
            set_paths(cluster, false, &all[..1], &others);
            for size in [0, 3 * HOLE_BLOCK] {
                copier.truncate(file.id(), size).await.unwrap();
            }
            let mut found = Vec::new();
            for (sought, unheard) in [(Sought::Data, &all[1..2]), (Sought::Hole, &all[..1])] {
                set_paths(cluster, false, &machine, unheard);
                found.push(file.seek(sought, 0).await.unwrap().1);
                set_paths(cluster, true, &machine, unheard);
            }
            assert_eq!(found, [0, HOLE_BLOCK]);
            set_paths(cluster, true, &all[..1], &others);
            copier.remove_path(NAME).await.unwrap();
            Ok(())
        });
    }

    #[test]
    fn holes_are_found_across_many_pages() {
        passes(
            1,
            |dice| Plan { page: 2, compact_slack: 1 << 30, ..plan("2+2", 4)(dice) },
            async |cluster, workload| {
                let writer = client(cluster, workload, "writer").await;
                let file = open(&writer).await;
                let (id, mut oracle) = (file.id(), Oracle::of(&file, 0));
                for offset in (0..SPAN).step_by(2500).filter(|offset| offset % 90_000 < 40_000) {
                    oracle.write(&file, offset..offset + 10).await;
                }
                drop(file);
                sleep(SECOND * 5).await;
                assert_eq!(oracle.check_tight(&writer, id).await?, *oracle.allocated().start());
                writer.remove_path(NAME).await.unwrap();
                Ok(())
            },
        );
    }

    #[test]
    fn a_closed_file_shows_its_blocks_at_once_and_without_the_servers() {
        passes(
            1,
            |dice| Plan { compact_slack: 1 << 30, proxy_above: usize::MAX, ..plan("2+2", 6)(dice) },
            async |cluster, workload| {
                let [a, b, stranger] = [
                    client(cluster, workload, "a").await,
                    client(cluster, workload, "b").await,
                    client(cluster, workload, "stranger").await,
                ];
                set_paths(cluster, false, &servers(cluster), &[cluster.world.node("stranger")]);
                let id = open(&a).await.id();
                let shown = async || {
                    // Closes are sent in batches.
                    sleep(SECOND / 4).await;
                    stranger.stat(id).await.unwrap().allocated
                };
                a.truncate(id, 100 << 30).await.unwrap();
                assert_eq!(shown().await, Some(0));
                let unwritten = open(&a).await;
                assert_eq!(a.stat(id).await.unwrap().allocated, Some(0));
                assert_eq!(b.stat(id).await.unwrap().allocated, Some(1));
                drop(unwritten);
                assert_eq!(shown().await, Some(0));
                open(&b).await.write(30_001, &[1; 29_999]).await.unwrap();
                assert_eq!(shown().await, Some(29_999));
                open(&a).await.write(0, &[1; 30_001]).await.unwrap();
                assert_eq!(shown().await, Some(60_000));
                a.truncate(id, 60_000).await.unwrap();
                assert_eq!(shown().await, None);
                sleep(SECOND * 5).await;
                assert_eq!(stranger.contents(id).await.unwrap().unwrap().allocation.solid, 60_000);

                // These are too many for the servers to list in a `stat`, and the service has yet to hear of the close.
                let file = open(&a).await;
                for nth in 0..600 {
                    file.write(100_000 + nth * 20, b"x").await.unwrap();
                }
                drop(file);
                assert_eq!(a.stat(id).await.unwrap().allocated, Some(60_600));
                set_paths(cluster, true, &servers(cluster), &[cluster.world.node("stranger")]);
                a.remove_path(NAME).await.unwrap();
                Ok(())
            },
        );
    }

    #[test]
    fn a_file_is_charged_while_it_is_open_after_its_writer_dies_and_after_a_restore() {
        passes(2, plan("2+2", 6), async |cluster, workload| {
            let (observer, writer) =
                (client(cluster, workload, "observer").await, client(cluster, workload, "writer").await);
            let file = open(&writer).await;
            let (id, mut oracle) = (file.id(), Oracle::of(&file, 0));
            oracle.write(&file, 200_000..203_000).await;
            sleep(SECOND * 65).await;
            assert_eq!(charged(&observer).await, 3000);
            oracle.write(&file, 100_000..100_500).await;
            cluster.world.node("writer").kill();
            sleep(SECOND * 65).await;
            assert_eq!(charged(&observer).await, 3500);
            drop(open(&observer).await);
            sleep(SECOND * 10).await;
            assert_eq!(oracle.check_tight(&observer, id).await?, 3500);

            let copies = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.snapshot()));
            oracle.write(&open(&observer).await, 50_000..50_070).await;
            sleep(SECOND * 5).await;
            for (daemon, copy) in cluster.daemons().iter().zip(&copies) {
                daemon.node.restore_directory(copy, &format!("{DIR}/voter"));
            }
            sleep(SECOND * 90).await;
            inspection::await_health(cluster).await?;
            assert_eq!(oracle.check_tight(&observer, id).await?, 3570);
            observer.remove_path(NAME).await.unwrap();
            Ok(())
        });
    }
}
