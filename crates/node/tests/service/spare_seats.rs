//! Groups with spare seats: what a write stores, what is left to healing, and what a read fetches.

use std::cell::RefCell;

use client::{Client, Stripes};
use cue::Cue;
use layout::Code;
use protocol::cluster::{GetStatus, Retire, Retirement, Traffic};
use protocol::namespace::{Place, Recode};
use protocol::store::Lookup;
use protocol::{Group, Header, Seats};
use tokio::time::{Instant, sleep};

use crate::site::{Site, scenario, seconds, voters};
use crate::voters::await_health;

/// Its core is seats 0 to 6, a record fills seats 0 to 10 unless some fail, and seats 11 to 14 are spare.
const CODE: &str = "8+3+4";
const FILLED: usize = 11;
const RECORD: usize = 256 << 10;
const RECORDS: usize = 12;

/// One file, which lies in one group.
struct Scene {
    client: Client,
    group: Group,
    /// The seats whose servers do not vote, and so can fail without an election.
    mortal: Vec<usize>,
}

impl Scene {
    async fn set(site: &mut Site) -> Self {
        Self::with_code(site, CODE).await
    }

    async fn with_code(site: &mut Site, code: &str) -> Self {
        // No seat changes hands, so only spare seats can make up for a server.
        Self::with_grace(site, code, 3600).await
    }

    async fn with_grace(site: &mut Site, code: &str, grace: u64) -> Self {
        site.grace = seconds(grace);
        site.start(&format!("m0 {}", Vec::from_iter((0..15).map(|nth| format!("s{nth}"))).join(" "))).await;
        let link = site.link("m0");
        link.format(15, Some(code.parse::<Code>().unwrap()), |_| {}).await.unwrap();
        await_health(&link).await;
        sleep(seconds(30)).await;
        let (client, voters) = (site.client("writer").await, voters(&link).await);
        let file = client.create_path("file", Default::default()).await.unwrap();
        let Stripes::File { layout, groups, .. } = client.get_stripes(file.id()).await.unwrap() else {
            panic!("it is a file");
        };
        let group = groups.into_iter().find(|it| it.id == layout.first_group()).unwrap();
        assert_eq!(group.code.to_string(), code);
        let votes = |seat: &usize| voters.iter().any(|it| group.members[*seat].address == format!("{it}:1"));
        Self { client, mortal: (0..group.code.n()).filter(|seat| !votes(seat)).collect(), group }
    }

    fn names(&self, seats: &[usize]) -> String {
        Vec::from_iter(seats.iter().map(|&it| self.group.members[it].address.trim_end_matches(":1")))
            .join(" ")
    }

    /// Writes the file in records of this size, and gives healing time to begin. Returns how long the slowest call took.
    async fn write(&self, record: usize, records: usize) -> std::time::Duration {
        let (file, mut longest) = (self.client.open_path("file").await.unwrap(), seconds(0));
        for (nth, bytes) in contents(record * records).chunks(record).enumerate() {
            let began = Instant::now();
            file.write_all((nth * record) as u64, bytes).await.unwrap();
            longest = longest.max(began.elapsed());
        }
        sleep(seconds(6)).await;
        longest
    }

    async fn group_now(&self) -> Group {
        let groups = self.client.meta().call(protocol::cluster::FetchGroups(vec![self.group.id])).await;
        groups.unwrap().remove(0)
    }

    /// The file's records, each with the seats that hold it, as far as their servers answer.
    async fn holders(&self) -> Vec<(Header, Seats)> {
        let (file, servers) = (self.client.open_path("file").await.unwrap().id(), self.client.servers());
        let group = self.group_now().await;
        let lookup = Lookup {
            at: group.at(),
            file,
            chunk: 0,
            range: 0..4 << 20,
            columns: Seats::default(),
            floor: None,
        };
        let ask = async |seat| {
            let answer = tokio::time::timeout(
                seconds(1),
                servers.ask(&group, seat, lookup.clone(), Default::default()),
            );
            answer.await.ok()?.ok().map(|(found, _)| (seat, found))
        };
        let mut records = std::collections::BTreeMap::new();
        for (seat, found) in
            futures::future::join_all(group.code.seats().map(ask)).await.into_iter().flatten()
        {
            for record in found.records.into_iter().filter(|it| it.holding.is_held()) {
                records
                    .entry(record.header.version)
                    .or_insert((record.header, Seats::default()))
                    .1
                    .insert(seat);
            }
        }
        records.into_values().collect()
    }

    async fn traffic(&self) -> Traffic {
        sleep(seconds(3)).await;
        let mut total = Traffic::default();
        self.client.meta().call(GetStatus).await.unwrap().servers.iter().for_each(|it| total += it.traffic);
        total
    }

    /// Has a new client read the file in calls that fit no record. Returns the bytes that servers sent for each hundred.
    async fn read_back(&self, site: &Site, length: usize) -> u64 {
        let (before, file) =
            (self.traffic().await, site.client("reader").await.open_path("file").await.unwrap());
        for (nth, bytes) in contents(length).chunks(1_000_003).enumerate() {
            assert!(file.read(nth as u64 * 1_000_003, bytes.len()).await.unwrap() == bytes);
        }
        (self.traffic().await.read_bytes - before.read_bytes) * 100 / length as u64
    }

    async fn check(&self) {
        await_health(self.client.meta()).await;
        assert_eq!(fsck::check(&self.client, "/", |_| {}).await.unwrap().problems, []);
    }
}

fn contents(length: usize) -> Vec<u8> {
    (0..length).map(|at| (at % 251 + at / 4096) as u8).collect()
}

fn seats(indices: impl IntoIterator<Item = usize>) -> Seats {
    indices.into_iter().map(|it| layout::Seat(it as u8)).collect()
}

#[test]
fn a_healthy_write_fills_the_first_seats_and_leaves_nothing_to_heal_or_to_count() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.write(RECORD, RECORDS).await;
        let holders = Vec::from_iter(scene.holders().await.into_iter().map(|(_, seats)| seats));
        assert_eq!(holders, [seats(0..FILLED); RECORDS]);
        let traffic = scene.traffic().await;
        assert_eq!((traffic.writes, traffic.healed), ((RECORDS * FILLED) as u64, 0));
        assert_eq!(site.world.count_rare(Cue::ExcusedFromARecord), RECORDS as u64 * 4);
        assert_eq!(site.world.count_rare(Cue::ExcusedByCounting), 0);
        assert!(scene.read_back(site, RECORD * RECORDS).await <= 110);
        scene.check().await;
    });
}

/// With no spare seats, three would stop the group.
#[test]
fn four_dead_servers_cost_a_record_no_fragment_and_are_owed_none_when_they_return() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (in_core, outside): (Vec<usize>, Vec<_>) = scene.mortal.iter().partition(|&&seat| seat < 7);
        let dead = Vec::from_iter(in_core.into_iter().take(3).chain(outside).take(4));
        for name in scene.names(&dead).split(' ') {
            site.world.node(name).kill();
        }
        assert!(scene.write(RECORD, RECORDS).await < seconds(1));
        let holders = Vec::from_iter(scene.holders().await.into_iter().map(|(_, seats)| seats));
        assert_eq!(holders, [seats(0..15) - seats(dead.clone()); RECORDS]);
        assert_eq!(scene.client.servers().skipped(), 0);
        let fetched = scene.read_back(site, RECORD * RECORDS).await;
        assert!(fetched <= 110, "{fetched} bytes were fetched for each hundred");

        site.start(&scene.names(&dead)).await;
        scene.check().await;
        assert_eq!(scene.traffic().await.healed, 0);
        assert!(scene.holders().await.iter().all(|(_, seats)| seats.len() == FILLED));
        assert_eq!(
            site.world.count_rare(Cue::ExcusedByCounting),
            0,
            "a returning server polls for no record"
        );
    });
}

/// The servers are back, so the reader has no reason to expect their fragments elsewhere.
#[test]
fn a_reader_that_finds_several_seats_unfilled_fetches_one_fragment_for_each() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let dead = scene.names(&scene.mortal[..3]);
        dead.split(' ').for_each(|name| site.world.node(name).kill());
        scene.write(RECORD, RECORDS).await;
        site.start(&dead).await;
        scene.check().await;
        let fetched = scene.read_back(site, RECORD * RECORDS).await;
        assert!(fetched <= 110, "{fetched} bytes were fetched for each hundred");
    });
}

/// Each chunk has sixteen records, and none of them has a fragment on three of its first seats.
#[test]
fn read_ahead_learns_the_holders_and_then_asks_each_sender_once_for_a_chunk() {
    const CHUNK: usize = 4 << 20;
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (dead, bytes) = (scene.names(&scene.mortal[..3]), contents(8 * CHUNK));
        dead.split(' ').for_each(|name| site.world.node(name).kill());
        scene.write(RECORD, bytes.len() / RECORD).await;
        site.start(&dead).await;
        scene.check().await;
        let file = site.client("reader").await.open_path("file").await.unwrap();
        let read_chunks = async |chunks: std::ops::Range<usize>| {
            let before = scene.traffic().await;
            for start in chunks.map(|nth| nth * CHUNK) {
                assert!(file.read(start as u64, CHUNK).await.unwrap() == bytes[start..start + CHUNK]);
            }
            let after = scene.traffic().await;
            (after.reads - before.reads, (after.read_bytes - before.read_bytes) as usize)
        };
        // A run's first two calls are not read ahead, and have to guess.
        let ((guessing, _), (all, fetched)) = (read_chunks(0..2).await, read_chunks(0..8).await);
        // Fifteen members each tell of all six chunks at once, and eight send a chunk. Up to three more make a read quorum.
        let knowing = all - guessing;
        assert!(knowing <= 15 + 6 * (8 + 3), "{knowing} requests for six chunks, and {guessing} for two");
        assert!(fetched <= bytes.len() * 101 / 100, "{fetched} bytes were fetched");
    });
}

#[test]
fn read_ahead_does_not_ask_for_the_holders_of_records_that_are_on_their_first_seats() {
    const CHUNK: usize = 4 << 20;
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.write(CHUNK, 6).await;
        let (before, file) =
            (scene.traffic().await, site.client("reader").await.open_path("file").await.unwrap());
        for (nth, bytes) in contents(6 * CHUNK).chunks(CHUNK).enumerate() {
            assert!(file.read((nth * CHUNK) as u64, CHUNK).await.unwrap() == bytes);
        }
        let reads = scene.traffic().await.reads - before.reads;
        assert!(reads <= 6 * (8 + 3), "{reads} requests");
    });
}

/// What the reader has learnt is out of date twice over: a holder dies, and another client overwrites bytes further on.
#[test]
fn holders_that_have_changed_since_they_were_learnt_give_no_wrong_byte() {
    const CALL: usize = 300_001;
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (dead, mut bytes) = (scene.names(&scene.mortal[..3]), contents(12 << 20));
        dead.split(' ').for_each(|name| site.world.node(name).kill());
        scene.write(RECORD, bytes.len() / RECORD).await;
        site.start(&dead).await;
        scene.check().await;
        let (writer, reader) = (scene.client.open_path("file").await.unwrap(), site.client("reader").await);
        let file = reader.open_path("file").await.unwrap();
        for (nth, start) in (0..bytes.len() - CALL).step_by(CALL).enumerate() {
            assert!(file.read(start as u64, CALL).await.unwrap() == bytes[start..start + CALL], "call {nth}");
            if nth == 10 {
                site.world.node(&scene.names(&scene.mortal[3..4])).kill();
            }
            let ahead = start + (3 << 20);
            if nth % 4 == 3 && ahead + CALL < bytes.len() {
                bytes[ahead..ahead + CALL].fill(nth as u8);
                writer.write_all(ahead as u64, &bytes[ahead..ahead + CALL]).await.unwrap();
            }
        }
    });
}

/// The reader does not trust its clocks, so each call asks members of the core for the time. All but two of those are near.
#[test]
fn a_large_call_that_was_read_ahead_does_not_wait_for_the_slowest_clocks() {
    let delay = std::time::Duration::from_millis(20);
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.write(RECORD, 16).await;
        for nth in 0..4 {
            let far = [nth, nth + 3].map(|seat| site.world.node(&scene.names(&[seat])));
            far.iter().for_each(|node| node.set_link_delay(delay));
            let file = site.client(&format!("reader{nth}")).await.open_path("file").await.unwrap();
            let mut quick_calls = 0;
            for (call, bytes) in contents(RECORD * 16).chunks(RECORD).enumerate() {
                let began = Instant::now();
                assert!(file.read((call * RECORD) as u64, RECORD).await.unwrap() == bytes);
                quick_calls += usize::from(began.elapsed() < delay);
            }
            assert!(quick_calls >= 8, "{quick_calls} of 16 calls did not wait for the far servers");
            far.iter().for_each(|node| node.set_link_delay(seconds(0)));
        }
    });
}

/// The two servers' clocks show no more time than the reader's, and theirs are the first answers.
#[test]
fn a_reader_of_large_calls_that_was_frozen_together_with_servers_sees_a_write() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.write(RECORD, 16).await;
        let writer = scene.client.open_path("file").await.unwrap();
        let file = site.client("reader").await.open_path("file").await.unwrap();
        for seat in (0..7).filter(|seat| !scene.mortal[..2].contains(seat)) {
            site.world.node(&scene.names(&[seat])).set_link_delay(std::time::Duration::from_millis(5));
        }
        for call in 0..6 {
            file.read((call * RECORD) as u64, RECORD).await.unwrap();
        }
        sleep(std::time::Duration::from_millis(100)).await;
        let [first, second] = [0, 1].map(|nth| site.world.node(&scene.names(&[scene.mortal[nth]])));
        let (new, next) = (vec![7; RECORD], 6 * RECORD as u64);
        site.world
            .node("reader")
            .freeze(first.freeze(second.freeze(writer.write_all(next, &new))))
            .await
            .unwrap();
        assert!(file.read(next, RECORD).await.unwrap() == new);
    });
}

/// The first record has enough holders without the silent server, and so returns before anything shows that it is gone.
#[test]
fn a_spare_seat_takes_the_fragment_that_trails_to_a_silent_server() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        site.world.node(&scene.names(&scene.mortal[..1])).pause();
        scene.write(RECORD, 1).await;
        assert_eq!(scene.holders().await[0].1, seats(0..FILLED + 1) - seats([scene.mortal[0]]));
        assert_eq!((scene.client.servers().skipped(), scene.traffic().await.healed), (0, 0));
    });
}

#[test]
fn a_free_seat_heals_what_a_silent_server_and_a_dead_writer_have_left_short_with_no_new_epoch() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let silent = scene.mortal[0];
        let node = site.world.node(&scene.names(&[silent]));
        node.pause();
        let file = site.client("doomed").await.open_path("file").await.unwrap();
        file.write_all(0, &contents(RECORD)).await.unwrap();
        site.world.node("doomed").power_off();
        sleep(seconds(60)).await;
        assert_eq!(scene.holders().await[0].1, seats(0..FILLED + 1) - seats([silent]));
        assert_eq!(scene.traffic().await.healed, 1);
        assert_eq!(site.world.count_rare(Cue::NewEpochToSettle), 0);
        node.resume();
        scene.check().await;
    });
}

/// With no spare seats, every write would wait for one of them.
#[test]
fn four_slow_links_get_few_fragments_and_little_is_left_to_healing() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let slow =
            &scene.mortal[scene.mortal.iter().filter(|&&seat| seat < 7).count().saturating_sub(3)..][..4];
        for seat in 0..15 {
            let rate = if slow.contains(&seat) { 100_000 } else { 10_000_000 };
            site.world.node(&scene.names(&[seat])).set_link_rate(Some(rate));
        }
        scene.write(RECORD / 2, 32).await;
        let records = scene.holders().await;
        let on_slow: usize = records.iter().map(|&(_, on)| (on & seats(slow.to_vec())).len()).sum();
        assert!(on_slow <= 8, "{on_slow} fragments went over slow links");
        assert!(records.len() == 32 && records.iter().all(|(_, on)| on.len() >= FILLED));
        assert_eq!(scene.traffic().await.healed, 0);
    });
}

/// With the most spare seats that a code can have, a read beside untrusted clocks asks one more: see `needs_spare_reader`.
#[test]
fn small_calls_ask_no_more_servers_than_with_no_spare_seats() {
    let [dense, spare] = ["8+3", "8+3+3"].map(|code| {
        let counts = RefCell::new(Vec::new());
        scenario(async |site| {
            let scene = Scene::with_code(site, code).await;
            scene.write(8192, 10).await;
            let file = site.client("reader").await.open_path("file").await.unwrap();
            file.read(8192 * 9, 100).await.unwrap();
            let before = scene.traffic().await;
            for nth in [7, 2, 5] {
                file.read(8192 * nth, 8192).await.unwrap();
            }
            let reads = scene.traffic().await.reads - before.reads;
            counts.borrow_mut().push((before.writes, reads));
        });
        counts.into_inner()
    });
    assert_eq!((&spare, spare[0].0), (&dense, 7 * 10));
}

#[test]
fn small_writes_stay_in_the_core_until_too_much_of_it_is_down() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let file = scene.client.open_path("file").await.unwrap();
        file.write_all(100, &[1; 100]).await.unwrap();
        sleep(seconds(3)).await;
        // A voter may be among them, but two are too few to stop the service.
        let mut core = Vec::from_iter(0..7);
        core.sort_by_key(|seat| !scene.mortal.contains(seat));
        site.power_off(&scene.names(&core[..3]));
        let began = Instant::now();
        file.write_all(300, &[2; 100]).await.unwrap();
        assert!(began.elapsed() < seconds(3));
        let codes =
            Vec::from_iter(scene.holders().await.into_iter().map(|(it, _)| it.stripe.code.to_string()));
        assert_eq!([&codes[0], &codes[codes.len() - 1]], ["4+3", CODE]);
        let read = Vec::from(
            site.client("reader").await.open_path("file").await.unwrap().read(100, 300).await.unwrap(),
        );
        assert_eq!(read, [[1; 100], [0; 100], [2; 100]].concat());
    });
}

#[test]
fn writes_go_around_four_full_servers() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let full = Vec::from_iter(scene.mortal.iter().copied().rev().take(4));
        for node in scene.names(&full).split(' ').map(|name| site.world.node(name)) {
            node.set_capacity(node.used());
        }
        sleep(seconds(5)).await;
        scene.write(RECORD, RECORDS).await;
        let records = scene.holders().await;
        assert_eq!(Vec::from_iter(records.iter().map(|(_, seats)| seats.len())), [FILLED; RECORDS]);
        assert_eq!(records[RECORDS - 1].1, seats(0..15) - seats(full));
        assert_eq!(scene.traffic().await.healed, 0);
    });
}

/// Its disk has room for all the records, so it refuses none.
#[test]
fn writes_go_around_a_server_that_is_far_fuller_than_the_others() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let cramped = site.world.node(&scene.names(&scene.mortal[..1]));
        cramped.set_capacity(4 << 30);
        cramped.set_foreign_bytes(3 << 30);
        sleep(seconds(5)).await;
        scene.write(RECORD, RECORDS).await;
        // The writer learns of the room from an acknowledgement, which may trail behind the first records.
        let later =
            Vec::from_iter(scene.holders().await.into_iter().skip(RECORDS / 2).map(|(_, seats)| seats));
        assert_eq!(later, [seats(0..=FILLED) - seats([scene.mortal[0]]); RECORDS / 2]);
    });
}

#[test]
fn a_compaction_ends_on_the_first_seats_alone() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.write(10_000, 60).await;
        sleep(seconds(120)).await;
        let records = scene.holders().await;
        assert!(
            matches!(&records[..], [(it, on)] if it.is_compaction() && *on == seats(0..FILLED)),
            "{records:?}"
        );
        scene.read_back(site, 600_000).await;
        scene.check().await;
    });
}

#[test]
fn free_seats_share_the_healing_for_a_holder_that_is_down_and_it_keeps_its_seat() {
    scenario(async |site| {
        let scene = Scene::with_grace(site, CODE, 20).await;
        site.start("s15").await;
        sleep(seconds(60)).await;
        scene.write(RECORD / 2, 32).await;
        let (dead, before) = (scene.mortal[0], scene.group_now().await);
        let name = before.members[dead].address.trim_end_matches(":1");
        site.world.node(name).kill();
        sleep(seconds(120)).await;

        let holders = Vec::from_iter(scene.holders().await.into_iter().map(|(_, seats)| seats));
        assert_eq!(Vec::from_iter(holders.iter().map(|seats| seats.len())), [FILLED; 32]);
        assert!(holders.iter().fold(Seats::default(), |all, &it| all | it).len() > FILLED + 1);
        assert_eq!(site.world.count_rare(Cue::CalledUpForAnAbsentHolder), 32);
        assert_eq!(scene.group_now().await, before);

        let healed = site.world.count_rare(Cue::HealedAFragment);
        site.start(name).await;
        scene.check().await;
        assert_eq!(scene.group_now().await.members[dead].since, before.members[dead].since);
        assert_eq!(site.world.count_rare(Cue::HealedAFragment), healed);
        scene.read_back(site, RECORD * 16).await;
    });
}

/// The free seats' disks fill, so their healing never ends.
#[test]
fn a_server_can_be_removed_while_free_seats_heal_for_it() {
    scenario(async |site| {
        let scene = Scene::with_grace(site, CODE, 20).await;
        site.start("s15").await;
        sleep(seconds(60)).await;
        scene.write(RECORD / 2, 32).await;
        let (dead, group) = (scene.mortal[0], scene.group_now().await);
        let host = |seat: usize| group.members[seat].address.trim_end_matches(":1");
        site.world.node(host(dead)).kill();
        // No seat moves off a full server once another is known to be down.
        sleep(seconds(12)).await;
        for node in (FILLED..15).map(|seat| site.world.node(host(seat))) {
            node.set_capacity(node.used());
        }
        sleep(seconds(60)).await;
        assert!(
            site.world.count_rare(Cue::CalledUpForAnAbsentHolder)
                > site.world.count_rare(Cue::HealedAFragment)
        );
        let removal = Retire { server: group.members[dead].server, how: Retirement::Remove };
        scene.client.meta().call(removal).await.unwrap().unwrap();
        scene.read_back(site, RECORD * 16).await;
    });
}

#[test]
fn before_the_grace_only_the_records_that_can_bear_no_further_loss_are_healed() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let dead = &scene.mortal[..3];
        assert!(dead.iter().all(|&seat| seat < FILLED));
        scene.write(RECORD, RECORDS).await;
        site.power_off(&scene.names(&dead[..2]));
        sleep(seconds(60)).await;
        assert_eq!(site.world.count_rare(Cue::HealedAFragment), 0);
        site.power_off(&scene.names(&dead[2..]));
        sleep(seconds(60)).await;
        assert_eq!(
            Vec::from_iter(scene.holders().await.iter().map(|(_, seats)| seats.len())),
            [FILLED; RECORDS]
        );
    });
}

#[test]
fn a_cluster_gains_spare_seats_for_new_files_and_old_ones_can_be_migrated() {
    scenario(async |site| {
        let scene = Scene::with_code(site, "8+3").await;
        scene.write(RECORD, RECORDS).await;
        scene.client.meta().call(protocol::cluster::WantSpareSeats(true)).await.unwrap();
        while scene.client.meta().call(GetStatus).await.unwrap().code == "8+3".parse().ok() {
            sleep(seconds(1)).await;
        }
        let new = scene.client.create_path("new", Default::default()).await.unwrap();
        let Stripes::File { layout, .. } = scene.client.get_stripes(new.id()).await.unwrap() else {
            panic!("it is a file");
        };
        assert_eq!(layout.code.to_string(), "8+3+2");
        scene.read_back(site, RECORD * RECORDS).await;

        let (id, (parent, name)) =
            (scene.client.resolve("file").await.unwrap(), scene.client.resolve_parent("file").await.unwrap());
        let order = Recode { id, names: vec![Place::new(parent, name)], code: layout.code };
        sleep(seconds(60)).await;
        assert!(scene.client.recode(order, |_| {}).await.unwrap());
        let migrated = scene.client.contents(scene.client.resolve("file").await.unwrap()).await;
        assert_eq!(migrated.unwrap().unwrap().layout.code, layout.code);
        scene.read_back(site, RECORD * RECORDS).await;
        scene.check().await;
    });
}

#[test]
fn format_gives_as_many_spare_seats_as_the_domains_allow() {
    scenario(async |site| {
        site.start(&format!("m0 {}", Vec::from_iter((0..13).map(|nth| format!("s{nth}"))).join(" "))).await;
        let link = site.link("m0");
        link.format(13, None, |_| {}).await.unwrap();
        assert_eq!(link.call(GetStatus).await.unwrap().groups_by_code, [("8+2+1".parse().unwrap(), 13)]);
    });
}

/// Writers prefer the fast disks, which therefore fill first. The slow ones must then take their turn.
#[test]
fn disks_of_unequal_speeds_fill_to_four_fifths_with_no_error() {
    scenario(async |site| {
        const DISK: u64 = 12 << 20;
        let scene = Scene::with_code(site, "8+3+3").await;
        let nodes = Vec::from_iter((0..15).map(|nth| site.world.node(&format!("s{nth}"))));
        for (nth, node) in nodes.iter().enumerate() {
            node.set_capacity(DISK);
            node.set_disk_rate(Some(if nth % 5 == 4 { 2 << 20 } else { 20 << 20 }));
        }
        let (file, mut length) = (scene.client.open_path("file").await.unwrap(), 0);
        let bytes = contents(15 * DISK as usize);
        while nodes.iter().map(|node| node.used()).sum::<u64>() < 15 * DISK * 4 / 5 {
            file.write_all(length as u64, &bytes[length..][..1 << 20]).await.unwrap();
            length += 1 << 20;
            // A server measures its room once a second, and no real disk fills within a few of those.
            sleep(seconds(1) / 4).await;
        }
        assert!(length as u64 > 15 * DISK * 4 / 10, "only {length} bytes are data");
        scene.read_back(site, length).await;
    });
}
