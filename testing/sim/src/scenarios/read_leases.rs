//! Staged troubles in which a file changes while a reader holds bytes that it has read ahead.
//!
//! The reader's machine is paused, so it cannot give its leases back, and its clock is 8% slow. It reads on as soon as
//! the change has returned, and the checker judges what it gets.

use std::time::Duration;

use client::namespace::{JobRun, Process};
use futures::future::join;
use simhost::{Dice, Node};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::traps::{SECOND, estrange, servers};
use crate::workload::{Worker, Workload};
use crate::{Failure, Plan};

const SIZE: u64 = 250;
const CALL: u64 = 10;
/// How many calls a reader makes before it is paused.
const CALLS: u64 = 5;

/// With three copies, one member that forgets a lease is enough for a write to complete. No server's clock makes up for
/// the reader's.
pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { trusts_clocks: true, ..Plan::quiet(dice, "1+2", 5) }
}

/// Runs `work` in one step of a batch job, whose opens do not wait for a rank that is paused with the file open.
fn as_rank<F: Future>(work: F) -> impl Future<Output = F::Output> {
    let (age, job) = (
        SECOND * 1000,
        Some(JobRun { user: 0, id: 1, restarts: 0, started: None, step: Some(0), age: SECOND * 1000 }),
    );
    let rank = Process { session: 1, session_age: age, age, job };
    client::on_behalf_of(move || Box::pin(std::future::ready(rank)), work)
}

struct Reader {
    worker: Worker,
    machine: Node,
}

impl Reader {
    async fn new(cluster: &Cluster, workload: &Workload, number: usize) -> Self {
        let machine = cluster.world.node(&format!("reader{number}"));
        machine.set_clock_rate(92);
        Self { worker: workload.worker_on(cluster, &machine).await, machine }
    }

    async fn read_ahead(&mut self) {
        self.worker.create("a", false).await.expect("all is well");
        self.worker.stat().await.expect("all is well");
        for call in 0..CALLS {
            self.worker.read(call * CALL, CALL).await.expect("all is well");
        }
        sleep(SECOND / 20).await;
    }

    async fn read_on(&self) {
        self.machine.resume();
        self.worker.read(CALLS * CALL, CALL).await.expect("all is well");
    }
}

async fn writer_of_a_new_file(cluster: &Cluster, workload: &Workload) -> Worker {
    let mut writer = workload.worker(cluster).await;
    writer.unlink("a").await;
    writer.create("a", true).await.expect("all is well");
    writer.write(0, SIZE).await.expect("all is well");
    writer
}

async fn beside_a_paused_reader(reader: &mut Reader, change: impl Future<Output = Option<()>>) {
    reader.read_ahead().await;
    reader.machine.pause();
    change.await.expect("it outwaits the lease");
    reader.read_on().await;
}

pub(crate) async fn write(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let writer = writer_of_a_new_file(cluster, workload).await;
    for number in 0..2 {
        let write = async {
            sleep(cluster.world.dice().millis(0..=1900)).await;
            writer.write(0, SIZE).await
        };
        beside_a_paused_reader(&mut Reader::new(cluster, workload, number).await, write).await;
    }
    Ok(())
}

pub(crate) async fn truncate(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let writer = writer_of_a_new_file(cluster, workload).await;
    beside_a_paused_reader(&mut Reader::new(cluster, workload, 0).await, writer.truncate(1)).await;
    Ok(())
}

/// The reader overwrites the bytes itself, which must not wait for its own leases.
pub(crate) async fn own_write(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    writer_of_a_new_file(cluster, workload).await;
    let mut reader = Reader::new(cluster, workload, 0).await;
    reader.read_ahead().await;
    write_within(&reader.worker, SECOND / 2).await?;
    reader.read_on().await;
    Ok(())
}

pub(crate) async fn restart(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    // By then the metadata node leads.
    sleep(SECOND * 30).await;
    let writer = writer_of_a_new_file(cluster, workload).await;
    let restart_and_write = async {
        cluster.world.dice().pick(&servers(cluster)).kill();
        writer.write(0, SIZE).await
    };
    beside_a_paused_reader(&mut Reader::new(cluster, workload, 0).await, restart_and_write).await;
    Ok(())
}

/// The service replaces a server that lives on, during one of many rounds.
pub(crate) async fn replacement(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    sleep(SECOND * 30).await;
    let mut reader = Reader::new(cluster, workload, 0).await;
    estrange(cluster, &servers(cluster)).await;
    for _ in 0..12 {
        let writer = writer_of_a_new_file(cluster, workload).await;
        beside_a_paused_reader(&mut reader, writer.write(0, SIZE)).await;
    }
    let daemons = Vec::from_iter(cluster.daemons().iter().map(|daemon| daemon.node.clone()));
    crate::traps::set_paths(cluster, true, &servers(cluster)[..1], &daemons[..1]);
    Ok(())
}

/// A second reader comes while the write waits for the first. No recall would reach it.
pub(crate) async fn reader_during_a_recall(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let writer = as_rank(writer_of_a_new_file(cluster, workload)).await;
    let (mut first, mut second) =
        (Reader::new(cluster, workload, 0).await, Reader::new(cluster, workload, 1).await);
    first.read_ahead().await;
    first.machine.pause();
    let read = async {
        sleep(SECOND).await;
        as_rank(second.read_ahead()).await;
    };
    join(writer.write(0, SIZE), read).await.0.expect("it outwaits the lease");
    second.read_on().await;
    first.read_on().await;
    Ok(())
}

/// A new reader comes before each lease has run out.
#[cfg(test)]
async fn one_reader_after_another(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let writer = as_rank(writer_of_a_new_file(cluster, workload)).await;
    let mut readers = Vec::new();
    let read = async {
        for number in 0..8 {
            let mut reader = Reader::new(cluster, workload, number).await;
            as_rank(reader.read_ahead()).await;
            reader.machine.pause();
            readers.push(reader);
            sleep(SECOND / 2).await;
        }
    };
    let write = async {
        sleep(SECOND).await;
        write_within(&writer, SECOND * 3).await
    };
    let ((), written) = join(read, write).await;
    for reader in readers {
        reader.read_on().await;
    }
    written
}

/// The reader's clocks all stop, and it reads on before any of its timers has fired.
#[cfg(test)]
async fn frozen_reader(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    for (number, truncates) in [false, true].into_iter().enumerate() {
        let writer = writer_of_a_new_file(cluster, workload).await;
        let mut reader = Reader::new(cluster, workload, number).await;
        reader.read_ahead().await;
        let change = async { if truncates { writer.truncate(1).await } else { writer.write(0, SIZE).await } };
        reader.machine.freeze(change).await.expect("it outwaits the lease");
        reader.read_on().await;
    }
    Ok(())
}

/// The same, with one of the file's servers on the reader's machine. Each server takes its turn.
#[cfg(test)]
async fn frozen_beside_a_server(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    for (number, server) in servers(cluster).into_iter().enumerate() {
        sleep(SECOND * 30).await;
        let writer = writer_of_a_new_file(cluster, workload).await;
        let mut reader = Reader::new(cluster, workload, number).await;
        reader.read_ahead().await;
        reader.machine.freeze(server.freeze(writer.write(0, SIZE))).await.expect("it outwaits the lease");
        reader.read_on().await;
    }
    Ok(())
}

/// The same with two members of a group at 2+2, for so long that they are replaced. Each pair of neighbours takes its turn.
#[cfg(test)]
async fn frozen_beside_two_servers(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    for number in 0..4 {
        crate::inspection::await_health(cluster).await?;
        let writer = writer_of_a_new_file(cluster, workload).await;
        let members = crate::traps::members_then_spares(cluster, &writer);
        let mut reader = Reader::new(cluster, workload, number).await;
        reader.read_ahead().await;
        let write = members[number].freeze(members[(number + 1) % 4].freeze(writer.write(0, SIZE)));
        reader.machine.freeze(write).await.expect("the two are replaced");
        reader.read_on().await;
        sleep(SECOND * 30).await;
    }
    Ok(())
}

async fn write_within(writer: &Worker, limit: Duration) -> Result<(), Failure> {
    let began = Instant::now();
    writer.write(0, SIZE).await.expect("all is well");
    match began.elapsed() {
        took if took > limit => Err(Failure::Stalled(format!("a write waited {took:?} for read leases"))),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use cue::Cue;
    use simhost::Tracing;

    use super::*;
    use crate::scenario::stage;

    const RECALLED: Cue = Cue::ReadLeaseRecalled;

    /// Each seed must pass, and one at least must take the rare path.
    fn passes(path: Cue, trouble: impl AsyncFn(&Cluster, &Workload) -> Result<(), Failure>) {
        let reports = [0, 1, 2].map(|seed| stage(seed, Tracing::Off, plan, &trouble));
        for (seed, report) in reports.iter().enumerate() {
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
        }
        assert!(reports.iter().any(|report| report.rare.contains_key(&path)), "never reached: {path}");
    }

    #[test]
    fn a_paused_reader_with_a_slow_clock_sees_a_write_and_a_truncate() {
        passes(RECALLED, write);
        passes(RECALLED, truncate);
    }

    /// Seed 95001795.
    #[test]
    fn a_write_outwaits_a_silent_reader_though_its_deadline_is_shorter_than_the_lease() {
        let plan = |dice: &Dice| Plan { deadline: SECOND * 2, buffered: false, ..plan(dice) };
        let report = stage(0, Tracing::Off, plan, async |cluster: &Cluster, workload: &Workload| {
            sleep(SECOND * 30).await;
            let writer = writer_of_a_new_file(cluster, workload).await;
            beside_a_paused_reader(&mut Reader::new(cluster, workload, 0).await, writer.write(0, SIZE)).await;
            Ok(())
        });
        assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
        assert!(report.rare.contains_key(&RECALLED));
    }

    #[test]
    fn a_reader_that_was_frozen_with_its_clocks_sees_a_write_and_a_truncate() {
        for seed in 0..3 {
            let plan = |dice: &Dice| Plan { trusts_clocks: false, ..plan(dice) };
            let report = stage(seed, Tracing::Off, plan, frozen_reader);
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
            assert!(report.rare.contains_key(&Cue::ReadFromReadAhead), "seed {seed}");
        }
    }

    #[test]
    fn a_reader_that_was_frozen_together_with_a_server_sees_a_write() {
        for seed in 0..5 {
            let plan = |dice: &Dice| Plan { trusts_clocks: false, ..plan(dice) };
            let report = stage(seed, Tracing::Off, plan, frozen_beside_a_server);
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
            assert!(report.rare.contains_key(&Cue::ReadFromReadAhead), "seed {seed}");
        }
    }

    #[test]
    fn a_reader_that_was_frozen_together_with_servers_that_were_replaced_sees_a_write() {
        for seed in 0..4 {
            let plan = |dice: &Dice| Plan {
                trusts_clocks: false,
                span: 256,
                deadline: SECOND * 120,
                ..Plan::quiet(dice, "2+2", 9)
            };
            let report = stage(seed, Tracing::Off, plan, frozen_beside_two_servers);
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
            assert!(report.rare.contains_key(&Cue::ReadFromReadAhead), "seed {seed}");
        }
    }

    #[test]
    fn leases_outlast_a_restart_and_a_replacement() {
        passes(RECALLED, restart);
        passes(RECALLED, replacement);
    }

    #[test]
    fn a_reader_sees_its_own_write_which_does_not_wait() {
        passes(Cue::ReadFromReadAhead, own_write);
    }

    #[test]
    fn no_lease_is_granted_on_bytes_that_are_being_recalled() {
        passes(Cue::ReadLeaseDenied, reader_during_a_recall);
    }

    #[test]
    fn a_reader_that_runs_holds_no_write_up_and_goes_on_reading_ahead() {
        passes(RECALLED, async |cluster, workload| {
            let writer = writer_of_a_new_file(cluster, workload).await;
            let mut reader = Reader::new(cluster, workload, 0).await;
            for _ in 0..5 {
                reader.read_ahead().await;
                write_within(&writer, SECOND / 2).await?;
                reader.read_on().await;
            }
            Ok(())
        });
    }

    #[test]
    fn a_strided_reader_is_fetched_for_and_sees_a_write() {
        passes(Cue::ReadFromReadAhead, async |cluster, workload| {
            let writer = writer_of_a_new_file(cluster, workload).await;
            let mut reader = Reader::new(cluster, workload, 0).await.worker;
            reader.create("a", false).await.expect("all is well");
            for (nth, offset) in (0..SIZE).step_by(25).enumerate() {
                reader.read(offset, CALL).await.expect("all is well");
                if nth == 5 {
                    write_within(&writer, SECOND / 2).await?;
                }
            }
            Ok(())
        });
    }

    /// Four ranks of five share a node. One runs ahead and so fetches bands for all four. Then a few bytes in the middle of a
    /// band are written, by another node or by that one.
    async fn write_into_a_band(
        cluster: &Cluster,
        workload: &Workload,
        is_local: bool,
    ) -> Result<(), Failure> {
        let record = |rank: usize, stride: u64| (5 * stride + rank as u64) * CALL;
        let remote = writer_of_a_new_file(cluster, workload).await;
        let Reader { worker, machine } = Reader::new(cluster, workload, 0).await;
        let mut ranks = [(); 4].map(|()| worker.on_same_client());
        for rank in &mut ranks {
            rank.create("a", false).await.expect("all is well");
            rank.stat().await.expect("all is well");
        }
        let read = async |rank: usize, strides: std::ops::Range<u64>| {
            for stride in strides {
                ranks[rank].read(record(rank, stride), CALL).await.expect("all is well");
            }
        };
        // Two reads show a rank's stride, and are too few for it to fetch ahead by itself.
        for rank in [0, 1, 3] {
            read(rank, 0..2).await;
        }
        read(2, 0..5).await;

        let writer = if is_local { &ranks[2] } else { &remote };
        writer.write(record(1, 3) + 3, 4).await.expect("all is well");
        let machine = [machine];
        crate::traps::set_paths(cluster, false, &machine, &servers(cluster));
        let both_ends = tokio::time::timeout(SECOND / 2, join(read(0, 2..5), read(3, 2..5)));
        both_ends.await.expect("the rest of the band needs no server");
        crate::traps::set_paths(cluster, true, &machine, &servers(cluster));
        read(1, 2..5).await;
        Ok(())
    }

    #[test]
    fn a_write_into_a_band_is_seen_and_leaves_the_rest_of_the_band() {
        let plan = |dice: &Dice| Plan { shrunken: true, buffered: false, ..plan(dice) };
        for (seed, is_local) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
            let report = stage(seed, Tracing::Off, plan, async |cluster: &Cluster, workload: &Workload| {
                write_into_a_band(cluster, workload, is_local).await
            });
            assert!(report.outcome.is_ok(), "seed {seed}: {}", report.outcome.as_ref().err().unwrap());
            assert!(is_local || report.rare.contains_key(&RECALLED), "seed {seed}");
        }
    }

    /// Every fourth call spans two blocks.
    #[test]
    fn an_unaligned_reader_of_large_calls_fetches_each_byte_once() {
        const MIB: usize = 1 << 20;
        let scene = async |cluster: &Cluster, workload: &Workload| {
            let Worker { client, .. } = Reader::new(cluster, workload, 0).await.worker;
            let opened =
                client.create(client::namespace::ROOT, b"large", Default::default(), Default::default());
            let file = opened.await.expect("all is well").handle;
            let bytes = Vec::from_iter((0..16 * MIB).map(|at| (at % 251) as u8));
            file.write_all(0, &bytes).await.expect("all is well");
            sleep(SECOND).await;
            let from_disks = || servers(cluster).iter().map(Node::bytes_read).sum::<u64>() as usize;
            let before = from_disks();
            for offset in (4099..bytes.len()).step_by(MIB) {
                let wanted = &bytes[offset..bytes.len().min(offset + MIB)];
                assert!(file.read(offset as u64, wanted.len()).await.expect("all is well") == wanted);
            }
            assert_eq!((from_disks() - before) / MIB, 16);
            client.unlink(client::namespace::ROOT, b"large").await.expect("all is well");
            Ok(())
        };
        let report = stage(0, Tracing::Off, |dice| Plan { unit: 4096, chunk: 4 << 20, ..plan(dice) }, scene);
        assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
        assert!(report.rare[&Cue::ReadFromReadAhead] >= 12);
    }

    /// The last descriptor reads while its node is cut off.
    #[test]
    fn descriptors_of_one_node_share_the_bytes_that_two_of_them_have_read() {
        passes(Cue::ReadFromReadAhead, async |cluster, workload| {
            writer_of_a_new_file(cluster, workload).await;
            let Reader { worker, machine } = Reader::new(cluster, workload, 0).await;
            let (client, mut files, mut seen) = (&worker.client, Vec::new(), Vec::new());
            for _ in 0..3 {
                let opened =
                    client.create(client::namespace::ROOT, b"a", Default::default(), Default::default());
                files.push(opened.await.expect("all is well").handle);
            }
            for (nth, file) in files.iter().enumerate() {
                crate::traps::set_paths(cluster, nth < 2, std::slice::from_ref(&machine), &servers(cluster));
                seen.push(file.read(0, SIZE as usize).await.expect("the last needs no server"));
            }
            crate::traps::set_paths(cluster, true, &[machine], &servers(cluster));
            assert!(seen[0].len() == SIZE as usize && seen[0] == seen[2]);
            Ok(())
        });
    }

    #[test]
    fn a_read_at_the_end_of_a_closed_file_asks_no_server_and_sees_the_next_writer() {
        let scene = async |cluster: &Cluster, workload: &Workload| {
            sleep(SECOND * 30).await;
            let mut writer = writer_of_a_new_file(cluster, workload).await;
            let file = writer.open.take().expect("it is open").id();
            sleep(SECOND * 3).await;
            let Reader { worker: Worker { client, .. }, machine } = Reader::new(cluster, workload, 0).await;
            client.name_cache().enable(Box::new(|_| None));
            let reader = client.open_for(file, client::namespace::Access::READ).await.expect("all is well");
            client.stat(file).await.expect("all is well");
            let machine = [machine];
            crate::traps::set_paths(cluster, false, &machine, &servers(cluster));
            assert!(reader.read(SIZE, 10).await.expect("it needs no server").is_empty());
            crate::traps::set_paths(cluster, true, &machine, &servers(cluster));
            writer.create("a", false).await.expect("all is well");
            writer.write(SIZE, 5).await.expect("all is well");
            assert_eq!(reader.read(SIZE, 10).await.expect("all is well").len(), 5);
            Ok(())
        };
        let report = stage(0, Tracing::Off, plan, scene);
        assert!(report.outcome.is_ok(), "{}", report.outcome.as_ref().err().unwrap());
    }

    #[test]
    fn readers_cannot_starve_a_writer() {
        passes(Cue::ReadLeaseDenied, one_reader_after_another);
    }
}
