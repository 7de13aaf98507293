//! A truncate that is over, because it failed or its caller died, never undoes a change that began afterwards.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use client::namespace::{OpenOptions, ROOT};
use client::{Client, Handle, Liveness};
use cue::Cue;
use futures::FutureExt;
use futures::future::{join, try_join_all};
use layout::Code;
use simhost::{Latency, Node};
use tokio::time::{Instant, sleep, timeout};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};

pub const OLD: &[u8] = b"old bytes, and many of them";

/// Five servers, every one in every group. `dying` is on machine `a`, and `next` on `b`.
pub struct Scene {
    pub client: Client,
    pub dying: Handle,
    pub next: Handle,
    pub machine: Node,
    pub leader: Node,
}

impl Scene {
    pub async fn set(site: &mut Site) -> Self {
        Self::with_code(site, 3, 2).await
    }

    /// A narrower code leaves spares.
    pub async fn with_code(site: &mut Site, k: usize, m: usize) -> Self {
        site.start("m0 s0 s1 s2 s3 s4").await;
        site.link("m0").format(5, Code::new(k, m).ok(), |_| {}).await.expect("it formats");
        await_leader(&site.link("m0"), "m0").await;
        let client = site.client("a").await;
        let dying = client.create_path("f", OpenOptions::default()).await.unwrap();
        let next = site.client("b").await.open(dying.id()).await.unwrap();
        next.write(0, OLD).await.unwrap();
        // So that its truncates go to every group.
        next.widen(layout::MAX_FILE_SIZE).await.unwrap();
        sleep(seconds(5)).await;
        Self { client, dying, next, machine: site.world.node("a"), leader: site.world.node("m0") }
    }

    /// Empties the file in one of the ways that there are.
    pub async fn empty(&self, way: usize) -> client::Result<()> {
        let options = OpenOptions { truncate: true, ..OpenOptions::default() };
        match way {
            0 => self.client.truncate(self.dying.id(), 0).await,
            1 => self.client.open_truncated(self.dying.id()).await.map(drop),
            _ => self.client.create(ROOT, b"f", Default::default(), options).await.map(drop),
        }
    }

    pub async fn contents(&self) -> Vec<u8> {
        self.next.read(0, 1000).await.unwrap().to_vec()
    }

    /// The caller dies with its request to commit held up on the way to the leader.
    pub async fn kill_with_request_held_up(&self, site: &Site, way: usize) {
        let hold_up = async {
            site.world.next_rare(Cue::BarComplete).await;
            site.world.cut(&self.machine, &self.leader);
        };
        assert!(join(hold_up, timeout(seconds(1) / 2, self.empty(way))).await.1.is_err());
    }
}

/// Makes the next job's change in one of the ways that there are. Returns whether it is still there.
async fn change(file: &Handle, way: usize) -> impl Fn(&[u8]) -> bool + use<> {
    match way {
        0 => file.write(0, b"new").await.unwrap(),
        1 => file.extend(5).await.unwrap(),
        2 => drop(file.append(b"new").await.unwrap()),
        _ => {
            let changes = client::namespace::Changes { size: Some(5), ..Default::default() };
            file.set_attributes(changes).await.map(drop).unwrap()
        }
    }
    move |bytes| match way {
        0 => bytes.starts_with(b"new"),
        1 => bytes.len() >= 5,
        2 => bytes == b"new" || bytes == [OLD, b"new"].concat(),
        _ => bytes.len() == 5,
    }
}

#[test]
fn a_truncate_that_is_killed_at_any_moment_undoes_no_later_change() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        // Requests take long enough on the way that the next job's change can overtake them.
        scene.machine.set_link_latency(Some(Latency { usual: 100, slow_share: 0.0, slow: 0 }));
        for (step, millis) in (10..800).step_by(15).enumerate() {
            let way = step % 3;
            let _killed_or_done = timeout(seconds(millis) / 1000, scene.empty(way)).await;
            let is_there = change(&scene.next, step % 4).await;
            sleep(seconds(4)).await;
            let bytes = scene.contents().await;
            assert!(is_there(&bytes), "killed after {millis} ms: {bytes:?}");
            scene.empty(0).await.unwrap();
            scene.next.write(0, OLD).await.unwrap();
        }
    });
}

#[test]
fn a_truncate_that_failed_at_its_deadline_erases_no_later_write() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let options = client::Options { deadline: seconds(1), ..Default::default() };
        let hasty = site.client_with("c", options).await;
        let voters = ["m0", "s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
        voters.iter().for_each(|voter| site.world.cut(&site.world.node("c"), voter));
        assert!(hasty.truncate(scene.dying.id(), 0).await.is_err());
        scene.next.write(0, b"new").await.unwrap();
        voters.iter().for_each(|voter| site.world.mend(&site.world.node("c"), voter));
        sleep(seconds(10)).await;
        assert!(scene.contents().await.starts_with(b"new"));
    });
}

#[test]
fn a_request_that_arrives_under_its_bar_or_after_it_undoes_no_later_change() {
    scenario_without_relays(async |site| {
        let scene = Scene::set(site).await;
        for (way, later, delay) in (0..3).flat_map(|way| (0..8).map(move |it| (way, it / 2, it % 2 * 4))) {
            scene.kill_with_request_held_up(site, way).await;
            let let_go = async {
                sleep(seconds(delay) + seconds(1) / 2).await;
                site.world.mend(&scene.machine, &scene.leader);
            };
            let (is_there, ()) = join(change(&scene.next, later as usize), let_go).await;
            sleep(seconds(5)).await;
            let bytes = scene.contents().await;
            assert!(is_there(&bytes), "{way} {later} {delay}: {bytes:?}");
            scene.empty(0).await.unwrap();
            scene.next.write(0, OLD).await.unwrap();
        }
    });
}

#[test]
fn no_truncate_is_sent_for_a_caller_that_died_unnoticed_before_its_bar_was_complete() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let is_alive = Arc::new(AtomicBool::new(true));
        let seen = is_alive.clone();
        let mut truncate = pin!(Liveness::new(move || seen.load(SeqCst)).scope(scene.empty(0)));
        site.world.cut(&scene.machine, &scene.leader);
        assert!(timeout(seconds(1) / 2, &mut truncate).await.is_err());
        is_alive.store(false, SeqCst);
        scene.next.write(0, b"new").await.unwrap();
        site.world.mend(&scene.machine, &scene.leader);
        assert!(truncate.await.is_err());
        sleep(seconds(5)).await;
        assert!(scene.contents().await.starts_with(b"new"));
    });
}

#[test]
fn a_bar_outlasts_a_power_cut_and_is_lifted_though_its_caller_and_its_leader_are_gone() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        scene.kill_with_request_held_up(site, 0).await;
        site.power_off("a m0 s0 s1 s2 s3 s4");
        site.start("s0 s1 s2 s3 s4").await;
        timeout(seconds(30), scene.next.write(0, b"new")).await.expect("it stayed barred").unwrap();
        assert_ne!(site.world.count_rare(Cue::BarLiftedUnused), 0);
        assert_eq!(scene.contents().await.len(), OLD.len());
    });
}

#[test]
fn members_lift_no_bar_while_the_service_is_silent() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let servers = ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
        scene.kill_with_request_held_up(site, 0).await;
        // Without the leader and two more voters there is no majority. The other three members have the bar.
        scene.leader.pause();
        servers[..2].iter().for_each(Node::pause);
        sleep(seconds(1)).await;
        let other_nodes = || servers[2..].iter().chain([&scene.leader]);
        servers[..2].iter().for_each(|it| other_nodes().for_each(|other| site.world.cut(it, other)));
        servers[..2].iter().for_each(Node::resume);

        let mut write = pin!(scene.next.write(0, b"new"));
        assert!(timeout(seconds(40), &mut write).await.is_err(), "the write passed the bar");
        assert_eq!(scene.contents().await, OLD, "reads go on");
        servers[..2].iter().for_each(|it| other_nodes().for_each(|other| site.world.mend(it, other)));
        scene.leader.resume();
        write.await.unwrap();
    });
}

#[test]
fn hundreds_of_ranks_truncate_one_file_at_once() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (id, mut clients) = (scene.dying.id(), Vec::new());
        for node in 0..16 {
            clients.push(site.client(&format!("node{node}")).await);
        }
        let (ranks, began) = (|| clients.iter().cycle().take(512), Instant::now());
        try_join_all(ranks().map(|client| client.open_truncated(id).boxed_local())).await.unwrap();
        let (took, bars) = (began.elapsed(), site.world.count_rare(Cue::BarComplete));
        println!("O_TRUNC: {took:?}, {bars} bars");
        assert!(took < seconds(2) && bars < 10, "{bars} bars in {took:?}");
        assert_eq!(scene.contents().await, b"");

        let began = Instant::now();
        try_join_all(ranks().zip(1..).map(|(client, size)| client.truncate(id, size))).await.unwrap();
        println!("each to its own length: {:?}", began.elapsed());
        assert!(began.elapsed() < seconds(60));
    });
}

#[test]
fn a_crowd_of_dead_truncaters_holds_up_writes_only_briefly() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let crowd = try_join_all((1..200).map(|size| scene.client.truncate(scene.dying.id(), size)));
        assert!(timeout(seconds(1) / 20, crowd).await.is_err());
        for _ in 0..20 {
            timeout(seconds(6), scene.next.write(0, b"new")).await.expect("it stayed barred").unwrap();
            sleep(seconds(1) / 2).await;
        }
        assert!(site.world.count_rare(Cue::BarLiftedUnused) <= 2);
    });
}

#[test]
fn a_client_that_is_slower_than_a_bar_stands_still_truncates() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let hold_up_each_request = async {
            loop {
                site.world.next_rare(Cue::BarComplete).await;
                site.world.cut(&scene.machine, &scene.leader);
                sleep(seconds(3)).await;
                site.world.mend(&scene.machine, &scene.leader);
            }
        };
        tokio::select! {
            biased;
            () = hold_up_each_request => {}
            outcome = scene.empty(0) => outcome.unwrap(),
        }
        assert_eq!(site.world.count_rare(Cue::TruncateMissedItsBar), 1);
        assert_eq!(scene.contents().await, b"");
    });
}

/// CK3. Each request is sent back before its bar is complete, and a round trip is nearly as long as a bar stands.
#[test]
fn truncates_to_several_lengths_all_succeed_on_a_slow_network() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (third, file) = (site.client("c").await, scene.next.id());
        let fourth = site.client("d").await;
        site.world.set_steady_delay(seconds(1) * 2 / 3);
        let clients = [&scene.client, &third, &fourth];
        let truncates = (1..).zip(clients).map(|(size, client)| client.truncate(file, size));
        timeout(seconds(120), try_join_all(truncates)).await.expect("they starve one another").unwrap();
        assert_eq!(site.world.count_rare(Cue::BarComplete), 3, "a bar was wasted");
    });
}

/// The message of an append that is held up.
#[derive(Clone, Copy, PartialEq)]
enum HeldUp {
    Intent,
    /// It often reaches some members first.
    Record,
    /// It rarely does.
    SlowRecord,
    /// Its connections are reset too, so it cannot tell whether the record has arrived.
    LostRecord,
}

/// Holds an append up while its file is truncated to `size` and written again, until that is compacted or two minutes
/// have passed.
async fn append_across_a_compaction(
    site: &Site,
    scene: &Scene,
    size: u64,
    held_up: HeldUp,
) -> client::Result<u64> {
    let servers = ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
    scene.dying.append(b"first").await.unwrap();
    servers.iter().for_each(|server| site.world.cut(server, &scene.machine));
    let meanwhile = async {
        // It is told the old size, and its first round is held up.
        sleep(seconds(1)).await;
        servers.iter().for_each(|server| site.world.cut(&scene.machine, server));
        servers.iter().for_each(|server| site.world.mend(server, &scene.machine));
        if held_up != HeldUp::Intent {
            sleep(seconds(1) / 20).await;
            servers.iter().for_each(|server| site.world.mend(&scene.machine, server));
            if held_up == HeldUp::SlowRecord {
                scene.machine.set_link_latency(Some(Latency { usual: 200, ..Latency::QUICK }));
            }
            site.world.next_rare(Cue::RecordSentAfterItsIntent).await;
            servers.iter().for_each(|server| site.world.cut(&scene.machine, server));
            scene.machine.set_link_latency(None);
        }
        let truncate = client::namespace::Changes { size: Some(size), ..Default::default() };
        scene.next.set_attributes(truncate).await.unwrap();
        for offset in 0..500 {
            scene.next.write(offset, b"n").await.unwrap();
        }
        _ = timeout(seconds(120), site.world.next_rare(Cue::Compaction)).await;
        if held_up == HeldUp::LostRecord {
            scene.machine.reset_connections(1.0);
        }
        servers.iter().for_each(|server| site.world.mend(&scene.machine, server));
    };
    join(scene.dying.append(b"line"), meanwhile).await.0
}

#[test]
fn an_append_that_is_held_up_while_its_file_is_emptied_refilled_and_compacted_succeeds() {
    for held_up in [HeldUp::Intent, HeldUp::Record] {
        scenario(async |site| {
            let scene = Scene::set(site).await;
            let offset = append_across_a_compaction(site, &scene, 0, held_up).await.unwrap();
            assert_eq!(offset, OLD.len() as u64 + 5);
            assert!(site.world.count_rare(Cue::Compaction) > 0);
            assert_eq!(scene.contents().await, [b'n'; 500]);
        });
    }
}

#[test]
fn a_compaction_waits_for_an_append_that_is_held_up_while_its_file_is_lengthened() {
    for (held_up, size) in [(HeldUp::Intent, 100), (HeldUp::Record, 100), (HeldUp::Record, 1 << 40)] {
        scenario(async |site| {
            let scene = Scene::set(site).await;
            let offset = append_across_a_compaction(site, &scene, size, held_up).await.unwrap();
            assert_eq!(offset, OLD.len() as u64 + 5);
            site.world.next_rare(Cue::Compaction).await;
            let bytes = scene.contents().await;
            assert!(bytes[..500] == [b'n'; 500] && bytes[500..].iter().all(|&byte| byte == 0), "{bytes:?}");
        });
    }
}

/// With this limit, 500 records crowd a chunk, whose compaction then waits for no append.
const SMALL_PILE: usize = 600;

#[test]
fn an_append_that_has_sent_no_record_starts_over_if_its_file_is_lengthened_and_compacted() {
    scenario(async |site| {
        site.pile_limit = SMALL_PILE;
        let scene = Scene::set(site).await;
        assert_eq!(append_across_a_compaction(site, &scene, 100, HeldUp::Intent).await.unwrap(), 500);
        // What it staged at its first offset never takes effect.
        sleep(seconds(120)).await;
        assert_eq!(scene.contents().await, [&[b'n'; 500][..], b"line"].concat());
    });
}

#[test]
fn an_append_that_no_member_has_stored_starts_over_if_its_file_is_lengthened_and_compacted() {
    let has_started_over = std::cell::Cell::new(false);
    scenario(async |site| {
        site.pile_limit = SMALL_PILE;
        let scene = Scene::set(site).await;
        let appended: &[u8] = match append_across_a_compaction(site, &scene, 100, HeldUp::SlowRecord).await {
            Ok(500) => b"line",
            Err(client::Error::Overtaken) => b"",
            other => panic!("{other:?}"),
        };
        has_started_over.update(|it| it || !appended.is_empty());
        sleep(seconds(120)).await;
        assert_eq!(scene.contents().await, [&[b'n'; 500][..], appended].concat());
    });
    assert!(has_started_over.get());
}

#[test]
#[should_panic(expected = "L51: an append that was only held up fails")]
fn known_bug_l51_an_append_whose_record_is_held_up_while_its_file_is_lengthened_and_crowded_succeeds() {
    scenario(async |site| {
        site.pile_limit = SMALL_PILE;
        let scene = Scene::set(site).await;
        let outcome = append_across_a_compaction(site, &scene, 100, HeldUp::LostRecord).await;
        assert!(
            !matches!(outcome, Err(client::Error::Overtaken)),
            "L51: an append that was only held up fails"
        );
        outcome.unwrap();
    });
}

#[test]
fn an_append_beside_a_truncate_lands_before_it_or_after_it_and_leaves_no_hole() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        // The truncate fits between the append's look at the size and its write.
        site.world.node("b").set_link_latency(Some(Latency { usual: 30, slow_share: 0.0, slow: 0 }));
        for (millis, size) in
            (0..400).step_by(10).flat_map(|millis| [0, 10, 28, 40].map(|size| (millis, size)))
        {
            let truncate = async {
                sleep(seconds(millis) / 1000).await;
                scene.client.truncate(scene.dying.id(), size as u64).await.unwrap();
            };
            join(scene.next.append(b"line"), truncate).await.0.unwrap();
            let resized = |bytes: &[u8]| [bytes, &[0; 40]].concat()[..size].to_vec();
            let orders = [resized(&[OLD, b"line"].concat()), [&resized(OLD), &b"line"[..]].concat()];
            let bytes = scene.contents().await;
            assert!(orders.contains(&bytes), "to {size} after {millis} ms: {bytes:?}");
            scene.empty(0).await.unwrap();
            scene.next.write(0, OLD).await.unwrap();
        }
    });
}

#[test]
fn on_full_servers_a_file_can_be_shortened_or_emptied_but_not_lengthened() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let empty = scene.client.create_path("empty", OpenOptions::default()).await.unwrap();
        let big = scene.client.create_path("big", OpenOptions::default()).await.unwrap();
        big.write_all(0, &vec![1; 16 << 20]).await.unwrap();
        sleep(seconds(5)).await;
        for server in ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name)) {
            // That is less than the reserve.
            server.set_capacity(server.used() + (400 << 10));
        }
        sleep(seconds(5)).await;
        let errno = async |file: &Handle, size| {
            scene
                .client
                .truncate(file.id(), size)
                .await
                .err()
                .map(|error| std::io::Error::from_raw_os_error(error.errno()).kind())
        };
        let no_space = Some(std::io::ErrorKind::StorageFull);
        assert_eq!([errno(&scene.dying, 100).await, errno(&empty, 1).await], [no_space; 2]);
        scene.client.open_truncated(empty.id()).await.expect("an empty file can be emptied");
        assert_eq!([errno(&scene.dying, 20).await, errno(&scene.dying, 21).await], [None, no_space]);
        assert_eq!(scene.contents().await, OLD[..20]);
        assert_eq!([errno(&scene.dying, 0).await, errno(&scene.dying, 0).await], [None; 2]);
    });
}

#[test]
fn a_dead_truncaters_bar_fails_no_call_even_with_a_short_deadline() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let options = client::Options { deadline: seconds(1) / 2, ..Default::default() };
        let hasty = site.client_with("c", options).await.open(scene.dying.id()).await.unwrap();
        for way in 0..4 {
            scene.kill_with_request_held_up(site, 0).await;
            let is_there = change(&hasty, way).await;
            site.world.mend(&scene.machine, &scene.leader);
            sleep(seconds(5)).await;
            assert!(is_there(&scene.contents().await), "{way}");
            scene.next.write(0, OLD).await.unwrap();
        }
    });
}

#[test]
fn truncates_that_follow_each_other_without_a_pause_starve_no_change() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let truncate_for_ever = async |size| {
            loop {
                scene.client.truncate(scene.dying.id(), size).await.unwrap();
            }
        };
        let changes = async {
            let mut longest = seconds(0);
            for way in (0..3).cycle().take(6) {
                let began = Instant::now();
                drop(change(&scene.next, way).await);
                longest = longest.max(began.elapsed());
            }
            longest
        };
        tokio::select! {
            biased;
            _ = futures::future::join_all((10..14).map(truncate_for_ever)) => {}
            longest = changes => assert!(longest < seconds(30), "{longest:?}"),
        }
    });
}

#[test]
fn a_member_that_has_missed_only_the_end_of_a_bar_soon_takes_writes_again() {
    crate::site::scenario_without_relays(async |site| {
        let scene = Scene::set(site).await;
        let deaf = site.world.node("s0");
        let miss_the_cut = async {
            site.world.next_rare(Cue::BarComplete).await;
            site.world.cut(&scene.leader, &deaf);
        };
        join(miss_the_cut, scene.empty(0)).await.1.unwrap();
        // Every write now needs the member that the leader cannot reach.
        site.power_off("s1");
        timeout(seconds(3), scene.next.write(0, b"new")).await.expect("the bar has lingered").unwrap();
    });
}
