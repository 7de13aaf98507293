//! Small fragments, which their servers move together on disk soon after they are written.

use client::Stripes;
use futures::future::join_all;
use layout::{Piece, Seat};
use protocol::store::{Fetch, Lookup, Priority, Refusal};
use protocol::{FileId, Group};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::Plan;
use crate::cluster::Cluster;
use crate::disks::make_unreadable;
use crate::inspection::{Member, first_fragment};
use crate::regressions::passes;
use crate::traps::{SECOND, servers};
use crate::workload::{Worker, Workload};

/// One row of units, so that no chunk wastes room and is compacted.
const RECORD: u64 = 32 << 10;
const RECORDS_PER_CHUNK: u64 = 16;
const CHUNK: u64 = RECORDS_PER_CHUNK * RECORD;

fn two_chunks(dice: &Dice) -> Plan {
    let plan = Plan::quiet(dice, "2+2", 4);
    Plan { shrunken: false, unit: RECORD as u32 / 2, chunk: CHUNK as u32, span: 2 * CHUNK, ..plan }
}

/// A file whose two chunks were written in turn, one small record at a time, as by two ranks.
struct Written {
    worker: Worker,
    file: FileId,
    /// The first chunk, its group, and the seat that has its first column.
    piece: Piece,
    group: Group,
    seat: Seat,
}

impl Written {
    async fn new(cluster: &Cluster, workload: &Workload, records_per_chunk: u64) -> Self {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let file = worker.open.as_ref().expect("it was just opened").id();
        let Ok(Stripes::File { layout, groups, .. }) = worker.client.get_stripes(file).await else {
            panic!("it is a file")
        };
        let piece = layout.pieces(0..CHUNK).next().expect("the file has a chunk");
        let group = groups.into_iter().find(|group| group.id == piece.group).expect("the chunk has a group");
        for offset in (0..records_per_chunk).flat_map(|nth| [nth * RECORD, CHUNK + nth * RECORD]) {
            worker.write(offset, RECORD).await.expect("all is well");
        }
        Self { worker, file, seat: Seat(piece.chunk.rotation), piece, group }
    }
}

#[test]
fn a_chunk_of_small_records_is_read_in_few_disk_reads() {
    passes(3, two_chunks, async |cluster, workload| {
        let written = Written::new(cluster, workload, RECORDS_PER_CHUNK).await;
        sleep(SECOND * 10).await;
        let disk_reads = || servers(cluster).iter().map(Node::disk_reads).sum::<u64>();
        // The first read brings the index into memory.
        written.worker.read(0, CHUNK).await.expect("all is well");
        let before = disk_reads();
        written.worker.read(0, CHUNK).await.expect("all is well");
        let (reads, fragments) = (disk_reads() - before, 2 * RECORDS_PER_CHUNK);
        assert!(reads <= fragments / 4, "{reads} disk reads for {fragments} fragments");
        Ok(())
    });
}

#[test]
fn a_bad_sector_among_packed_fragments_is_read_around_and_damages_only_one() {
    passes(3, two_chunks, async |cluster, workload| {
        let Written { worker, file, piece, group, seat } =
            Written::new(cluster, workload, RECORDS_PER_CHUNK).await;
        sleep(SECOND * 10).await;
        let fragment = first_fragment(cluster, &group, seat, file, &piece).await;
        let daemon = cluster.daemons().into_iter().find(|it| it.address() == group.member(seat).address);
        make_unreadable(&daemon.expect("every member runs").node, &fragment, fragment.len() / 2);
        worker.read(0, CHUNK).await.expect("the other members have enough");
        assert_eq!(cluster.world.count_rare("unreadable fragment"), 1);
        Ok(())
    });
}

/// A successor takes [`Refusal::Missing`] from its former as proof that a fragment is lost.
#[test]
fn a_fragment_that_moves_while_a_fetch_waits_is_not_said_to_be_missing() {
    passes(2, two_chunks, async |cluster, workload| {
        // Too few to fill a run, so they stay where they are until the run is idle.
        let Written { file, group, seat, .. } = Written::new(cluster, workload, 5).await;
        let member = Member::new(cluster, &group, seat);
        let (at, columns) = (group.at(), Default::default());
        let lookup = Lookup { at, file, chunk: 0, range: 0..1, columns, floor: None, lease: None };
        let header = member.call(lookup).await.expect("all is well").0.records.remove(0).header;
        let blocks = header.stripe.all_blocks(seat);
        let fetch = Fetch { group: group.id, header, seat, blocks, priority: Priority::Background };

        // Background fetches yield to a client's, so the last of them wait until the first copy has been swept away.
        let keep_busy = async {
            for _ in 0..200 {
                let urgent = Fetch { priority: Priority::Client, ..fetch.clone() };
                join_all((0..16).map(|_| member.call(urgent.clone()))).await;
                sleep(SECOND / 25).await;
            }
        };
        let background = async {
            sleep(SECOND / 10).await;
            let member = Member::new(cluster, &group, seat);
            join_all((0..200).map(|_| member.call(fetch.clone()))).await
        };
        let ((), answers) = tokio::join!(keep_busy, background);
        let count = |refusal: Refusal| answers.iter().filter(|it| **it == Err(refusal.to_string())).count();
        assert_eq!(count(Refusal::Missing), 0);
        assert!(count(Refusal::NotReady) > 0, "no fetch met the move");
        Ok(())
    });
}
