//! A client that has outlived its lease without knowing it.
//!
//! It wakes with the servers in reach and the metadata service out of reach, so that it cannot hear of the lapse first.

use std::pin::pin;
use std::sync::Arc;

use client::namespace::{
    Access, Changes, Credentials, LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, OpenOptions, ROOT,
    RenameMode,
};
use client::{Buffering, Client, Handle, Options};
use cue::Cue;
use futures::future::{BoxFuture, join};
use protocol::guest::Right;
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, scenario_without_relays, seconds};

const OWNER: LockOwner = LockOwner(1);
const SLOW: simhost::Latency = simhost::Latency { usual: 100, slow_share: 0.0, slow: 0 };

fn exclusive() -> Lock {
    let (family, mode) = (LockFamily::Whole, LockMode::Exclusive);
    Lock { family, owner: OWNER, mode, range: Lock::EVERYTHING, pid: 0, uid: 0 }
}

/// Clients on the machines `a` and `b`.
async fn clients(site: &mut Site, buffered: bool) -> (Client, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    (site.client_with("a", Options { buffered, ..Options::default() }).await, site.client("b").await)
}

async fn open(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.unwrap()
}

/// How a machine stands still.
#[derive(Clone, Copy, Debug)]
enum Halt {
    Suspend,
    Freeze,
}

/// Halts `a` while `meanwhile` runs. Then it makes the `late` call, five seconds before `a` can reach the service.
async fn halt<T>(site: &Site, how: Halt, meanwhile: impl Future, late: impl Future<Output = T>) -> T {
    let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
    site.world.cut(&leader, &machine);
    match how {
        Halt::Suspend => drop(machine.suspend(meanwhile).await),
        Halt::Freeze => drop(machine.freeze(meanwhile).await),
    }
    let mend = async {
        sleep(seconds(5)).await;
        site.world.mend(&leader, &machine);
    };
    join(late, mend).await.0
}

async fn overwrite(client: &Client, name: &str) -> Handle {
    let file = open(client, name).await;
    file.lock(exclusive()).await.unwrap();
    file.write(0, b"fresh").await.unwrap();
    file
}

#[test]
fn a_woken_holder_neither_writes_nor_reads_under_a_lock_that_has_passed_on() {
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            let holder = open(&a, "f").await;
            holder.lock(exclusive()).await.unwrap();
            holder.write(0, b"first").await.unwrap();
            let late = join(async { holder.write(0, b"stale").await }, holder.read(0, 5));
            let (written, read) = halt(site, how, overwrite(&b, "f"), late).await;
            assert_eq!(open(&b, "f").await.read(0, 5).await.unwrap(), "fresh", "{how:?}");
            assert!(written.is_err() && read.is_err(), "{how:?}");
        });
    }
}

#[test]
fn a_woken_node_does_not_send_its_buffer() {
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, true).await;
            let file = open(&a, "f").await;
            assert_eq!(file.buffering(), Buffering::Exclusive);
            file.write(0, b"stale").await.unwrap();
            let synced = halt(site, how, overwrite(&b, "f"), file.sync()).await;
            assert_eq!(open(&b, "f").await.read(0, 5).await.unwrap(), "fresh", "{how:?}");
            assert!(synced.is_err(), "{how:?}");
        });
    }
}

#[test]
fn a_woken_node_answers_nothing_from_its_dead_buffer() {
    for (how, trusts_clocks) in [(Halt::Suspend, true), (Halt::Suspend, false), (Halt::Freeze, false)] {
        scenario(async |site| {
            let (_, b) = clients(site, true).await;
            let a =
                site.client_with("a", Options { buffered: true, trusts_clocks, ..Options::default() }).await;
            let file = open(&a, "f").await;
            file.measure().await.unwrap();
            file.write(0, b"stale and long").await.unwrap();
            let late =
                futures::future::join4(file.read(0, 5), file.read(0, 14), file.measure(), a.stat(file.id()));
            let (overwritten, read, measure, stat) = halt(site, how, overwrite(&b, "f"), late).await;
            // A node that may have been frozen cannot tell which write was the later.
            assert_eq!(overwritten.ok(), trusts_clocks.then(|| "fresh".into()), "{how:?}");
            assert!(read.is_err() && measure.is_err(), "{how:?}: {read:?} {measure:?}");
            assert_eq!(stat.unwrap().size, 5);
        });
    }
}

#[test]
fn a_suspended_node_buffers_no_more_writes_when_it_wakes() {
    scenario(async |site| {
        let (a, b) = clients(site, true).await;
        let file = open(&a, "f").await;
        let late = async { file.try_buffer(Some(0), b"stale").unwrap() };
        assert!(!halt(site, Halt::Suspend, overwrite(&b, "f"), late).await);
    });
}

#[test]
fn a_new_epoch_delays_a_write_under_a_lock_by_less_than_a_renewal() {
    scenario(async |site| {
        let (a, _) = clients(site, false).await;
        let holder = overwrite(&a, "f").await;
        site.power_off("s0");
        site.start("s0").await;
        sleep(seconds(30)).await;
        let began = site.world.elapsed();
        holder.write(0, b"again").await.unwrap();
        assert!(site.world.elapsed() - began < seconds(1));
    });
}

/// Takes the lock file on `b`, and writes the data that it guards.
async fn take_over(client: &Client) -> Handle {
    let (data, lock) = (open(client, "data").await, overwrite(client, "lock").await);
    data.write(0, b"fresh").await.unwrap();
    lock
}

/// Whether each kind of change to the file `data` succeeds. They all begin at once.
async fn changes(client: &Client, data: &Handle) -> [bool; 7] {
    let outcomes = futures::join!(
        data.write(0, b"stale"),
        data.append(b"stale"),
        data.extend(99),
        client.truncate(data.id(), 1),
        client.rename(ROOT, b"data.tmp", ROOT, b"data", RenameMode::Replace),
        client.unlink(ROOT, b"data"),
        client.create_path("new", OpenOptions::default()),
    );
    let (write, append, extend, truncate, rename, unlink, create) = outcomes;
    [write, append.map(drop), extend, truncate, rename, unlink, create.map(drop)].map(|it| it.is_ok())
}

#[test]
fn a_user_who_has_lost_a_lock_file_changes_nothing_until_it_is_closed() {
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            open(&a, "data.tmp").await;
            let (data, lock) = (open(&a, "data").await, overwrite(&a, "lock").await);
            let late = async { changes(&a, &data).await };
            assert_eq!(halt(site, how, take_over(&b), late).await, [false; 7], "before it knows");
            assert_eq!(changes(&a, &data).await, [false; 7], "after it knows");
            // HDF5 and SQLite lock the files that they write.
            data.lock(exclusive()).await.unwrap();
            assert!(data.write(0, b"stale").await.is_err());
            let spare = a.find(ROOT, b"data.tmp").await.unwrap().id;
            assert!(a.open(spare).await.is_err());
            a.open_for(spare, Access::READ).await.unwrap();
            assert_eq!(open(&b, "data").await.read(0, 100).await.unwrap(), "fresh");

            drop(lock);
            assert!(matches!(data.write(0, b"stale").await, Err(client::Error::Fenced)));
            open(&a, "data").await.write(0, b"again").await.unwrap();
            open(&a, "new").await;
        });
    }
}

#[test]
fn a_write_that_was_on_its_way_when_a_lock_file_was_lost_never_lands() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        // The data is in another group than the lock file, so that fencing the lock file does not stop it.
        let striping = client::namespace::Striping { count: Some(1), ..Default::default() };
        a.set_default_striping(ROOT, striping).await.unwrap();
        let lock = overwrite(&a, "lock").await;
        let mut data = open(&a, "data").await;
        while data.layout().groups == lock.layout().groups {
            a.unlink(ROOT, b"data").await.unwrap();
            data = open(&a, "data").await;
        }
        data.write(0, b"first").await.unwrap();
        let (machine, daemons) = (site.world.node("a"), ["m0", "s0", "s1", "s2", "s3", "s4"]);
        daemons.iter().for_each(|daemon| site.world.cut(&machine, &site.world.node(daemon)));
        let mut late = pin!(data.write(0, b"stale"));
        assert!(timeout(seconds(1), &mut late).await.is_err());
        let _next = machine.freeze(take_over(&b)).await;
        daemons.iter().for_each(|daemon| site.world.mend(&machine, &site.world.node(daemon)));
        assert!(late.await.is_err());
        sleep(seconds(30)).await;
        assert_eq!(open(&b, "data").await.read(0, 100).await.unwrap(), "fresh");
    });
}

/// The open is held up in the network until the service has chosen the files to fence.
#[test]
fn a_file_that_is_opened_while_the_lease_lapses_gets_no_late_write() {
    for buffered in [false, true] {
        scenario_without_relays(async |site| {
            let (a, b) = clients(site, buffered).await;
            let striping = client::namespace::Striping { count: Some(1), ..Default::default() };
            a.set_default_striping(ROOT, striping).await.unwrap();
            // Its lock, or else its permit, gives the lapse something to fence.
            let lock = if buffered { open(&a, "lock").await } else { overwrite(&a, "lock").await };
            let mut data = open(&a, "data").await;
            while data.layout().groups == lock.layout().groups {
                a.unlink(ROOT, b"data").await.unwrap();
                data = open(&a, "data").await;
            }
            let id = data.id();
            drop(data);
            sleep(seconds(5)).await;

            let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
            site.world.cut(&machine, &leader);
            let mut late = pin!(async {
                let data = a.open(id).await?;
                data.write(0, b"stale").await?;
                data.sync().await
            });
            assert!(timeout(seconds(1) / 100, &mut late).await.is_err());
            let meanwhile = async {
                site.world.next_rare(Cue::LeaseLapsed).await;
                let servers = ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
                servers.iter().for_each(|server| server.set_link_latency(Some(SLOW)));
                site.world.mend(&machine, &leader);
                sleep(seconds(10)).await;
                servers.iter().for_each(|server| server.set_link_latency(None));
                site.world.cut(&machine, &leader);
                take_over(&b).await
            };
            let _next = machine.freeze(meanwhile).await;
            let outcome = timeout(seconds(5), late).await;
            assert_eq!(b.open(id).await.unwrap().read(0, 100).await.unwrap(), "fresh", "{outcome:?}");
        });
    }
}

/// Makes `data` and `lock`, which any user may write.
async fn share_files(client: &Client) {
    for name in ["data", "lock"] {
        let changes = Changes { mode: Some(0o666), ..Changes::default() };
        open(client, name).await.set_attributes(changes).await.unwrap();
    }
}

/// As in `flock LOCKFILE sudo -u USER command`. Returns whether the command changed the data after the lock had passed on.
async fn outlives_the_lock(site: &mut Site, holder: u32, command: u32) -> bool {
    let (a, b) = clients(site, false).await;
    share_files(&a).await;
    let [holder, command] = [holder, command].map(|uid| a.as_user(Credentials::new(uid, uid, [])));
    let (_lock, data) = (overwrite(&holder, "lock").await, open(&command, "data").await);
    let late = async { join(data.write(0, b"stale"), command.truncate(data.id(), 1)).await };
    let (written, truncated) = halt(site, Halt::Suspend, take_over(&b), late).await;
    written.is_ok() || truncated.is_ok() || data.write(0, b"stale").await.is_ok()
}

#[test]
fn a_lock_of_roots_guards_a_command_that_runs_as_any_user() {
    scenario(async |site| assert!(!outlives_the_lock(site, 0, 1000).await));
}

#[test]
fn a_users_lock_guards_a_command_that_runs_as_any_other() {
    for command in [0, 2000] {
        scenario(async |site| assert!(!outlives_the_lock(site, 1000, command).await));
    }
}

/// The holder keeps its descriptor in every case, as if it had hidden a copy.
#[test]
fn a_holder_that_stops_another_user_is_killed_after_a_minute_unless_it_is_root() {
    for (holder, stopped, can_kill, is_killed) in [
        (1000, 2000, true, true),
        (1000, 2000, false, true),
        (1000, 1000, true, false),
        (0, 2000, true, false),
    ] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            let (killed, kills) = tokio::sync::watch::channel(None);
            a.watch_lock_holders(move |holder| {
                killed.send_replace(Some(holder.user));
                Box::pin(async move { can_kill })
            });
            share_files(&a).await;
            let [owner, user] = [holder, stopped].map(|uid| a.as_user(Credentials::new(uid, uid, [])));
            let (_lock, data) = (overwrite(&owner, "lock").await, open(&user, "data").await);
            halt(site, Halt::Suspend, overwrite(&b, "lock"), async {}).await;
            assert!(data.write(0, b"stale").await.is_err());
            sleep(seconds(45)).await;
            assert!(data.write(0, b"stale").await.is_err() && kills.borrow().is_none());
            sleep(seconds(30)).await;
            assert_eq!(*kills.borrow(), is_killed.then_some(holder));
            assert_eq!(data.write(0, b"later").await.is_ok(), is_killed && can_kill);
            assert!(owner.truncate(data.id(), 0).await.is_err());
        });
    }
}

#[test]
fn a_lapse_under_a_shared_lock_or_an_append_stops_no_other_change() {
    scenario(async |site| {
        let (a, _) = clients(site, false).await;
        share_files(&a).await;
        let (data, lock) = (open(&a, "data").await, overwrite(&a, "lock").await);
        let user = a.as_user(Credentials::new(1000, 1000, []));
        let (own, shared) =
            (user.open(data.id()).await.unwrap(), user.open_for(lock.id(), Access::READ).await.unwrap());
        shared.lock(Lock { family: LockFamily::Range, mode: LockMode::Shared, ..exclusive() }).await.unwrap();
        assert!(own.pass(1000, Right::Write).is_none());
        lock.unlock(LockFamily::Whole, OWNER, Lock::EVERYTHING).await.unwrap();
        assert!(own.pass(1000, Right::Write).is_some());

        // This append has its lock and waits for the servers when the lease lapses.
        let (machine, servers) =
            (site.world.node("a"), ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name)));
        servers.iter().for_each(|server| site.world.cut(&machine, server));
        let mut append = pin!(own.append(b"late"));
        assert!(timeout(seconds(1), &mut append).await.is_err());
        machine.suspend(sleep(LEASE_TIME * 2)).await;
        sleep(LEASE_TIME).await;
        servers.iter().for_each(|server| site.world.mend(&machine, server));
        assert!(append.await.is_err());
        own.append(b"mine").await.unwrap();
        user.truncate(data.id(), 0).await.unwrap();
    });
}

#[test]
fn a_lapse_ends_a_running_programs_claim_on_its_file_until_its_client_returns() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        let file = open(&b, "program").await.id();
        let _running = a.run(file).await.unwrap();
        let is_busy = async || {
            matches!(b.open(file).await, Err(client::Error::Refused(client::namespace::Refusal::TextBusy)))
        };
        assert!(is_busy().await);
        let meanwhile = async {
            sleep(LEASE_TIME * 2).await;
            assert!(!is_busy().await);
            sleep(seconds(1)).await;
        };
        site.world.node("a").freeze(meanwhile).await;
        sleep(LEASE_TIME).await;
        assert!(is_busy().await);
    });
}

#[test]
fn a_directorys_lock_passes_on_at_a_lapse_and_its_last_holder_then_writes_nothing() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        let (file, lock) = (open(&a, "f").await, a.lock_directory(ROOT, false).await.unwrap());
        assert!(b.lock_directory(ROOT, false).await.is_err());
        let meanwhile = async {
            let _lock = b.lock_directory(ROOT, true).await.unwrap();
            sleep(seconds(1)).await;
        };
        assert!(halt(site, Halt::Freeze, meanwhile, async { file.write(0, b"late").await }).await.is_err());
        drop(lock);
        a.lock_directory(ROOT, true).await.unwrap();
    });
}

#[test]
fn a_lost_lock_that_nobody_else_wanted_is_taken_again_and_stops_nobody() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        let (data, lock) = (open(&a, "data").await, overwrite(&a, "lock").await);
        let reader = b.open_for(lock.id(), Access::READ).await.unwrap();
        for _lapse in 0..2 {
            site.world.node("a").suspend(sleep(LEASE_TIME * 2)).await;
            sleep(seconds(10)).await;
            data.write(0, b"later").await.unwrap();
            open(&a, "new").await;
            assert!(reader.try_lock(exclusive()).await.is_err());
        }
        drop(lock);
        timeout(LEASE_TIME, reader.lock(exclusive())).await.expect("it has been released").unwrap();
    });
}

/// RQ12.
#[test]
fn a_descriptor_with_a_shared_lock_outlives_a_lapse_unless_the_lock_has_passed_on() {
    for (how, passes_on) in [Halt::Suspend, Halt::Freeze].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            let (holder, other) = (open(&a, "f").await, open(&b, "f").await);
            holder.write(0, b"first").await.unwrap();
            holder.lock(Lock { mode: LockMode::Shared, ..exclusive() }).await.unwrap();
            let meanwhile = async {
                sleep(LEASE_TIME * 2).await;
                if passes_on {
                    overwrite(&b, "f").await;
                }
            };
            let read = halt(site, how, meanwhile, holder.read(0, 5)).await;
            assert_eq!(read.ok(), (!passes_on).then(|| "first".into()), "{how:?}");
            sleep(LEASE_TIME).await;
            assert_eq!(holder.is_spent().await, passes_on);
            assert_eq!(holder.write(0, b"later").await.is_err(), passes_on);
            assert_eq!(other.try_lock(exclusive()).await.is_ok(), passes_on);
        });
    }
}

/// FD2.
#[test]
fn a_fenced_descriptor_reads_nothing_although_its_shared_lock_is_regained() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        let holder = open(&a, "f").await;
        holder.lock(Lock { mode: LockMode::Shared, ..exclusive() }).await.unwrap();
        let touch = async {
            sleep(LEASE_TIME * 2).await;
            open(&b, "f").await;
        };
        assert!(halt(site, Halt::Suspend, touch, holder.read(0, 5)).await.is_err());
        sleep(LEASE_TIME).await;
        assert!(holder.read(0, 5).await.is_err());
    });
}

#[test]
fn a_new_leader_knows_whether_anybody_has_had_a_lapsed_lock() {
    for passes_on in [None, Some("before the election"), Some("after it")] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            let (data, lock) = (open(&a, "data").await, overwrite(&a, "lock").await);
            let lock_briefly = async |when| {
                if passes_on == Some(when) {
                    b.open_for(lock.id(), Access::READ).await.unwrap().lock(exclusive()).await.unwrap();
                }
                sleep(seconds(5)).await;
            };
            let machine = site.world.node("a");
            let meanwhile = async {
                sleep(LEASE_TIME * 2).await;
                lock_briefly("before the election").await;
                site.stop("m0").await;
                site.start("m0").await;
                sleep(LEASE_TIME).await;
                lock_briefly("after it").await;
            };
            machine.suspend(meanwhile).await;
            sleep(seconds(20)).await;
            assert_eq!(data.write(0, b"later").await.is_ok(), passes_on.is_none(), "{passes_on:?}");
        });
    }
}

#[test]
fn a_programs_start_fences_a_writer_that_has_lapsed() {
    scenario(async |site| {
        let (a, b) = clients(site, false).await;
        let writer = open(&a, "program").await;
        let start = async {
            sleep(LEASE_TIME * 2).await;
            b.run(writer.id()).await.unwrap()
        };
        let _running = site.world.node("a").suspend(start).await;
        assert!(matches!(writer.write(0, b"new").await, Err(client::Error::Fenced)));
    });
}

#[test]
fn a_running_program_gets_no_page_of_a_file_that_was_rewritten_during_a_lapse() {
    struct NoPages;
    impl client::Cache for NoPages {
        fn evict(self: Arc<Self>, _: std::ops::Range<u64>, _: client::Cause) -> BoxFuture<'static, ()> {
            Box::pin(async {})
        }
    }
    for how in [Halt::Suspend, Halt::Freeze] {
        scenario(async |site| {
            let (a, b) = clients(site, false).await;
            open(&b, "program").await.write(0, b"old").await.unwrap();
            let id = a.resolve("program").await.unwrap();
            let (running, file) = (a.run(id).await.unwrap(), a.open_for(id, Access::READ).await.unwrap());
            let watcher = a.servers().watcher();
            let watch = Arc::new(watcher.watch(id, protocol::watch::Kind::ToldAfterwards, Arc::new(NoPages)));
            let fault = || file.read_watched(watch.clone(), 0, 3);
            assert_eq!(halt(site, how, sleep(LEASE_TIME * 2), fault()).await.unwrap(), "old");
            sleep(LEASE_TIME).await;
            let rewrite = async {
                sleep(LEASE_TIME * 2).await;
                open(&b, "program").await.write(0, b"new").await.unwrap();
            };
            assert!(halt(site, how, rewrite, fault()).await.is_err());
            sleep(LEASE_TIME).await;
            assert!(fault().await.is_err() && a.run(id).await.is_err());
            drop(running);
            let _again = a.run(id).await.unwrap();
            assert_eq!(fault().await.unwrap(), "new");
        });
    }
}
