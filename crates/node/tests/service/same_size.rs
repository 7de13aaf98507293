//! A truncate that may be the kernel's own must not change the size. It still comes after every change that was over.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use client::namespace::{Changes, Credentials};
use client::{Client, Error, Handle, Movers, without_offers};
use cue::Cue;
use futures::future::{join, join_all};
use protocol::Epoch;
use protocol::cluster::{FetchGroups, Retire, Retirement};
use protocol::store::{CheckSettled, IfSettled};
use simhost::{Latency, Node};
use tokio::time::{Instant, sleep, timeout};

use crate::late_truncates::{OLD, Scene};
use crate::site::{Site, scenario, seconds};

const SERVERS: [&str; 5] = ["s0", "s1", "s2", "s3", "s4"];
const END: u64 = OLD.len() as u64;

/// Stands for a mount that cannot see who truncates.
struct Blind {
    client: Client,
    file: Handle,
}

impl Blind {
    async fn open(site: &mut Site, scene: &Scene) -> Self {
        let client = site.client("blind").await;
        Self { file: client.open(scene.dying.id()).await.unwrap(), client }
    }

    /// What the mount does when the kernel announces a change. Returns the size that it gives the kernel.
    async fn announce(&self) -> (Movers, u64) {
        let movers = self.client.outlast_changes(self.file.id()).await.unwrap();
        (movers, self.size().await)
    }

    /// What it does when the truncate comes.
    async fn truncate(&self, size: u64, (movers, kept): (Movers, u64)) -> client::Result<()> {
        let (user, changes) =
            (self.client.credentials().clone(), Changes { size: Some(size), ..Changes::default() });
        match size == kept {
            true => self.file.set_attributes_at_same_size(user, changes, movers).await.map(drop),
            false => self.file.set_attributes(changes).await.map(drop),
        }
    }

    async fn size(&self) -> u64 {
        self.file.measure().await.unwrap().size
    }
}

/// A writer dies with its record on the way to the servers. That arrives `delay` after the result is first polled.
async fn kill_writer(site: &Site, scene: &Scene, offset: u64, delay: Duration) -> impl Future<Output = ()> {
    let (machine, servers) = (scene.machine.clone(), SERVERS.map(|name| site.world.node(name)));
    // The write then needs no round to learn of a truncate, or to widen the file.
    scene.dying.write(0, OLD).await.unwrap();
    if offset > END {
        scene.dying.widen(layout::MAX_FILE_SIZE).await.unwrap();
    }
    servers.iter().for_each(|server| site.world.cut(server, &machine));
    let hold_up_record = async {
        sleep(seconds(1) / 10).await;
        servers.iter().for_each(|server| site.world.cut(&machine, server));
        servers.iter().for_each(|server| site.world.mend(server, &machine));
    };
    assert!(
        join(timeout(seconds(1) / 2, without_offers(scene.dying.write(offset, b"DEAD"))), hold_up_record)
            .await
            .0
            .is_err()
    );
    async move {
        sleep(delay).await;
        servers.iter().for_each(|server| site.world.mend(&machine, server));
        sleep(seconds(1)).await;
    }
}

#[test]
fn a_dead_write_that_lands_during_the_call_is_cut_off() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        for offset in [END, 5 << 20, 50 << 20] {
            let landing = kill_writer(site, &scene, offset, seconds(1) / 2).await;
            let (announced, ()) = join(blind.announce(), landing).await;
            assert_eq!(blind.size().await, offset + 4);
            blind.truncate(END, announced).await.unwrap();
            assert_eq!(blind.size().await, END);
        }
    });
}

#[test]
fn a_dead_writers_offer_that_arrives_after_the_call_does_not_land() {
    scenario(async |site| {
        let scene = Scene::with_code(site, 3, 2).await;
        let (blind, servers) = (Blind::open(site, &scene).await, SERVERS.map(|name| site.world.node(name)));
        scene.dying.write(0, OLD).await.unwrap();
        let offers = site.world.count_rare(Cue::RecordOffered);
        servers.iter().for_each(|server| site.world.cut(&scene.machine, server));
        assert!(timeout(seconds(1) / 2, scene.dying.write(END, b"DEAD")).await.is_err());
        assert_eq!(site.world.count_rare(Cue::RecordOffered), offers + 1);
        blind.truncate(END, blind.announce().await).await.unwrap();
        servers.iter().for_each(|server| site.world.mend(&scene.machine, server));
        sleep(seconds(60)).await;
        assert_eq!(scene.contents().await, OLD);
    });
}

#[test]
fn a_dead_write_that_lands_after_the_wait_fails_the_call() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        let landing = kill_writer(site, &scene, END, Duration::ZERO).await;
        let announced = blind.announce().await;
        landing.await;
        assert!(matches!(blind.truncate(END, announced).await, Err(Error::Overtaken)));
        blind.truncate(END, blind.announce().await).await.unwrap();
        assert_eq!(scene.contents().await, OLD);
    });
}

/// To let the call succeed would leave the dead write free to land later.
#[test]
fn a_live_write_beside_a_dead_one_that_has_yet_to_land_fails_the_call_and_is_kept() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        let _never_lands = kill_writer(site, &scene, END + 100, Duration::ZERO).await;
        let announced = blind.announce().await;
        scene.next.write(END, b"live").await.unwrap();
        assert!(matches!(blind.truncate(END, announced).await, Err(Error::Overtaken)));
        assert_eq!(scene.contents().await, [OLD, b"live"].concat());
    });
}

#[test]
fn a_dead_write_that_does_not_land_is_waited_for_once_and_is_ended_by_the_call() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        let landing = kill_writer(site, &scene, END, Duration::ZERO).await;
        blind.announce().await;
        let began = Instant::now();
        let announced = blind.announce().await;
        assert!(began.elapsed() < seconds(1));
        blind.truncate(END, announced).await.unwrap();
        landing.await;
        assert_eq!(blind.announce().await, (Movers::Live, END));
    });
}

#[test]
fn a_dead_truncate_that_lands_during_the_call_comes_before_it() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        scene.kill_with_request_held_up(site, 0).await;
        let landing = async {
            sleep(seconds(1) / 2).await;
            site.world.mend(&scene.machine, &scene.leader);
            sleep(seconds(1)).await;
        };
        let (announced, ()) = join(blind.announce(), landing).await;
        assert_eq!(blind.size().await, 0);
        blind.truncate(END, announced).await.unwrap();
        assert_eq!(blind.size().await, END);
    });
}

#[test]
fn beside_a_live_writer_the_call_succeeds_and_erases_nothing_even_with_a_server_down() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let (blind, done) = (Blind::open(site, &scene).await, AtomicBool::new(false));
        let write = async {
            let mut end = END;
            while !done.load(SeqCst) {
                scene.next.write(end, b"x").await.unwrap();
                end += 1;
            }
            end
        };
        let truncate = async {
            for round in 0..20 {
                if round == 10 {
                    site.world.node("s4").kill();
                }
                let announced = blind.announce().await;
                while blind.size().await == announced.1 {}
                blind.truncate(announced.1, announced).await.unwrap();
            }
            done.store(true, SeqCst);
        };
        let (end, ()) = join(write, truncate).await;
        assert_eq!(scene.next.read(END, 1 << 20).await.unwrap(), vec![b'x'; (end - END) as usize]);
    });
}

/// Nobody has asked for these truncates: each is the kernel's own, after a spare announcement.
#[test]
fn the_call_cuts_off_no_append_that_is_under_way() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        site.world.node("b").set_link_latency(Some(Latency { usual: 30, slow_share: 0.0, slow: 0 }));
        for (millis, has_dead_write) in (0..400).step_by(20).flat_map(|it| [(it, false), (it, true)]) {
            if has_dead_write {
                kill_writer_in_first_round(site, &scene).await;
            }
            let announced @ (_, size) = blind.announce().await;
            let rollback = async {
                sleep(seconds(millis) / 1000).await;
                let _may_be_refused = blind.truncate(size, announced).await;
            };
            assert_eq!(join(scene.next.append(b"line"), rollback).await.0.unwrap(), size);
            assert_eq!(blind.size().await, size + 4, "after {millis} ms");
        }
    });
}

/// It leaves staged fragments beyond the end.
async fn kill_writer_in_first_round(site: &Site, scene: &Scene) {
    let servers = SERVERS.map(|name| site.world.node(name));
    scene.dying.write(0, OLD).await.unwrap();
    servers.iter().for_each(|server| site.world.cut(server, &scene.machine));
    assert!(timeout(seconds(1) / 2, without_offers(scene.dying.write(10_000, b"DEAD"))).await.is_err());
    servers.iter().for_each(|server| site.world.mend(server, &scene.machine));
}

#[test]
fn the_call_sets_the_time_for_any_user_who_has_the_file_open_for_writing() {
    scenario(async |site| {
        let scene = Scene::set(site).await;
        let blind = Blind::open(site, &scene).await;
        let before = blind.client.stat(blind.file.id()).await.unwrap();
        let (stranger, changes) =
            (Credentials::new(77, 77, None), Changes { size: Some(END), ..Changes::default() });
        let after = blind
            .file
            .set_attributes_at_same_size(stranger, changes, blind.announce().await.0)
            .await
            .unwrap();
        assert!(after.mtime > before.mtime && (after.atime, after.size) == (before.atime, END));
    });
}

/// The servers of the file's first group.
fn members(site: &Site, scene: &Scene) -> Vec<Node> {
    let group = scene.client.servers().group(scene.dying.layout().first_group()).unwrap();
    group.members.iter().map(|member| site.world.node(member.address.trim_end_matches(":1"))).collect()
}

fn set_paths(site: &Site, is_open: bool, one: &Node, others: &[Node]) {
    for (from, to) in others.iter().flat_map(|other| [(one, other), (other, one)]) {
        if is_open { site.world.mend(from, to) } else { site.world.cut(from, to) }
    }
}

/// The record reaches one member of three, which the others cannot hear. They are made to free what they have staged, so the
/// frontier shows nothing. After the call the holder is back, and one of the others falls silent.
#[test]
fn a_dead_write_that_only_an_unheard_member_knows_does_not_land_after_the_call() {
    scenario(async |site| {
        let scene = Scene::with_code(site, 1, 2).await;
        let blind = Blind::open(site, &scene).await;
        let all = members(site, &scene);
        let (holder, strangers) = (&all[0], [all[1].clone(), all[2].clone(), site.world.node("blind")]);
        let link = site.link("m0");
        let _never_lands = kill_writer(site, &scene, END, Duration::ZERO).await;
        set_paths(site, false, holder, &strangers);
        site.world.mend(&scene.machine, holder);
        sleep(seconds(1)).await;
        scene.machine.reset_connections(1.0);
        SERVERS.iter().for_each(|server| site.world.mend(&scene.machine, &site.world.node(server)));
        while site.world.count_rare(Cue::FreedAnAbandonedStagedFragment) < 2 {
            sleep(seconds(1)).await;
            let wanted = FetchGroups(vec![scene.dying.layout().first_group()]);
            let group = link.call(wanted).await.unwrap().remove(0);
            let items = vec![(group.at(), scene.dying.id(), Epoch(group.epoch.0 - 1))];
            let check = CheckSettled { items, then: IfSettled::FreeStaged };
            for seat in group.code.seats() {
                _ = scene.client.servers().ask(&group, seat, check.clone(), Default::default()).await;
            }
        }

        let outcome = blind.truncate(END, blind.announce().await).await;
        all[2].pause();
        set_paths(site, true, holder, &strangers);
        sleep(seconds(60)).await;
        all[2].resume();
        if outcome.is_err() {
            blind.truncate(END, blind.announce().await).await.unwrap();
        }
        sleep(seconds(60)).await;
        assert_eq!(scene.contents().await, OLD);
    });
}

/// The writer is buffered in half of the runs, and the file goes beyond its first group.
#[test]
fn the_call_succeeds_beside_a_live_writer_during_a_drain_and_a_restart_at_any_code() {
    for (code, buffered) in [(1, 2), (2, 2), (2, 1)].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        scenario(async |site| {
            let scene = Scene::with_code(site, code.0, code.1).await;
            let (blind, done) = (Blind::open(site, &scene).await, AtomicBool::new(false));
            let writer = site.client_with("c", client::Options { buffered, ..Default::default() }).await;
            let (file, start) = (writer.open(scene.dying.id()).await.unwrap(), 5 << 20);
            let group = scene.client.servers().group(file.layout().first_group()).unwrap();
            let (link, restarted) = (site.link("m0"), members(site, &scene)[1].clone());
            let write = async {
                let mut end = start;
                while !done.load(SeqCst) {
                    file.write(end, b"x").await.unwrap();
                    end += 1;
                    sleep(seconds(1) / 20).await;
                }
                file.sync().await.unwrap();
                end
            };
            let truncate = async {
                for round in 0..60 {
                    if round == 10 {
                        let drain = Retire { server: group.members[0].server, how: Retirement::Drain };
                        link.call(drain).await.unwrap().unwrap();
                    } else if round == 40 {
                        restarted.kill();
                        site.start(restarted.name()).await;
                    }
                    let announced = blind.announce().await;
                    sleep(seconds(1) / 5).await;
                    blind.truncate(announced.1, announced).await.unwrap();
                }
                done.store(true, SeqCst);
            };
            let (end, ()) = join(write, truncate).await;
            assert_eq!(scene.next.read(start, 1 << 20).await.unwrap(), vec![b'x'; (end - start) as usize]);
        });
    }
}

#[test]
fn with_a_server_down_the_call_ends_a_dead_write_at_any_code() {
    for (k, m) in [(1, 2), (2, 2), (3, 2), (2, 1)] {
        scenario(async |site| {
            let scene = Scene::with_code(site, k, m).await;
            let blind = Blind::open(site, &scene).await;
            let landing = kill_writer(site, &scene, END, Duration::ZERO).await;
            members(site, &scene)[0].kill();
            blind.truncate(END, blind.announce().await).await.unwrap();
            landing.await;
            sleep(seconds(60)).await;
            assert_eq!(scene.contents().await, OLD);
        });
    }
}

/// Each rank sets the size that the file has, while the others do so or write their slabs.
#[test]
fn many_calls_at_once_succeed_and_take_no_fence_without_a_dead_write() {
    for has_dead_write in [false, true] {
        scenario(async |site| {
            let scene = Scene::set(site).await;
            let (mut mounts, size) = (Vec::new(), 9 << 20);
            for nth in 0..16 {
                let client = site.client(&format!("mount{nth}")).await;
                mounts.push(Blind { file: client.open(scene.dying.id()).await.unwrap(), client });
            }
            scene.next.extend(size).await.unwrap();
            let _never_lands = match has_dead_write {
                true => Some(kill_writer(site, &scene, size, Duration::ZERO).await),
                false => None,
            };
            let rank = async |nth: usize| {
                let blind = &mounts[nth % mounts.len()];
                blind.truncate(size, blind.announce().await).await.unwrap();
                blind.file.write(nth as u64 * 17_000, b"slab").await.unwrap();
            };
            join_all((0..512).map(rank)).await;
            assert_eq!(site.world.count_rare(Cue::GroupsFencedForALock) > 0, has_dead_write);
            assert_eq!(mounts[0].size().await, size);
        });
    }
}

/// After a restart there is an earlier epoch to settle, which takes room for a fact.
#[test]
fn on_full_servers_a_file_can_be_emptied_after_a_restart_and_beside_a_dead_write() {
    for has_dead_write in [false, true] {
        scenario(async |site| {
            let scene = Scene::set(site).await;
            let blind = Blind::open(site, &scene).await;
            let big = scene.client.create_path("big", Default::default()).await.unwrap();
            big.write_all(0, &vec![1; 16 << 20]).await.unwrap();
            site.world.node("s0").kill();
            site.start("s0").await;
            sleep(seconds(10)).await;
            let landing = match has_dead_write {
                true => Some(kill_writer(site, &scene, END, Duration::ZERO).await),
                false => None,
            };
            for server in SERVERS.map(|name| site.world.node(name)) {
                // That is less than the reserve.
                server.set_capacity(server.used() + (400 << 10));
            }
            sleep(seconds(5)).await;
            assert!(matches!(scene.next.write(0, &[2; 5000]).await, Err(Error::Full)));
            for size in [END, 0, 0] {
                blind.truncate(size, blind.announce().await).await.unwrap();
                assert_eq!(blind.size().await, size);
            }
            futures::future::OptionFuture::from(landing).await;
            sleep(seconds(60)).await;
            assert_eq!(scene.contents().await, b"");
        });
    }
}
