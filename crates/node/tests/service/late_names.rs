//! A change to a name or an attribute that is over, because it failed or its caller died, never undoes one that began afterwards.

use client::namespace::{
    Changes, Cookie, OpenOptions, Permissions, ROOT, RenameMode, SetAttributes, SetTime, XattrMode,
};
use client::{Client, Result};
use cue::Cue;
use futures::future::try_join_all;
use protocol::{FileId, Timestamp};
use simhost::Latency;
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, seconds};

/// Each is a call of the job that dies, and what its successor then does. See [`act`].
const CASES: &[(&str, &str)] = &[
    ("unlink f", "save new; rename new f"),
    ("unlink f", "save f"),
    ("unlink f", "empty f"),
    ("rename g f", "save new; rename new f"),
    ("rename g f", "save f"),
    ("rename f old", "save f"),
    ("rename g new", "save new"),
    ("rename d old", "save d/sub/f"),
    ("rmdir e", "rmdir e; mkdir e"),
    ("link f new", "save new; unlink new"),
    ("mkdir new", "mkdir new; rename new done"),
    ("create new", "save new; rename new done"),
    ("chmod f 1", "chmod f 2"),
    ("chown f 1", "chown f 2"),
    ("date f 1", "date f 2"),
    ("date f 1", "save f"),
    ("xattr f 1", "xattr f 2"),
];

/// Runs a script in a directory.
pub async fn act(client: &Client, top: &str, script: &str) -> Result<()> {
    for call in script.split("; ") {
        let words = Vec::from_iter(call.split(' ').chain([""]));
        let [path, other] = [1, 2].map(|word| format!("{top}/{}", words[word]));
        let (parent, name) = client.resolve_parent(&path).await?;
        let (id, number) = (client.resolve(&path).await, words[2].parse::<u16>().ok());
        let set = async |changes| client.set_attributes(id.clone()?, changes).await.map(drop);
        let mut changes = Changes::default();
        tracing::debug!(rare = Cue::NamesLookedUp.text());
        sleep(seconds(1) / 100).await;
        match words[0] {
            "create" => {
                drop(client.create(parent, name, Permissions::default(), OpenOptions::default()).await?)
            }
            "save" => client.create_path(&path, OpenOptions::default()).await?.write(0, b"saved").await?,
            "empty" => client.truncate(id?, 0).await?,
            "unlink" => client.unlink(parent, name).await?,
            "rmdir" => client.rmdir(parent, name).await?,
            "mkdir" => drop(client.mkdir(parent, name, Permissions::default()).await?),
            "link" => drop(client.link(id?, parent, words[2].as_bytes()).await?),
            "rename" => client.rename(parent, name, parent, words[2].as_bytes(), RenameMode::Replace).await?,
            "xattr" => client.set_xattr(id?, b"user.x", other.as_bytes(), XattrMode::Any).await?,
            attribute => {
                match attribute {
                    "chmod" => changes.mode = number,
                    "chown" => changes.uid = number.map(u32::from),
                    "date" => changes.mtime = number.map(|it| SetTime::At(Timestamp(it.into()).into())),
                    _ => panic!("no such call: {call}"),
                }
                set(changes).await?
            }
        }
    }
    Ok(())
}

/// All that the cases can change in a directory.
async fn look(client: &Client, top: FileId) -> String {
    let mut seen = String::new();
    for (entry, it) in client.readdir_plus(top, Cookie::DOT_DOT, 100).await.unwrap() {
        let (name, xattr) = (entry.name.escape_ascii(), client.get_xattr(it.id, b"user.x").await.ok());
        seen += &format!("{name} {:?}\n", (it.id, it.mode, it.uid, it.mtime, xattr));
    }
    seen
}

async fn two_clients(site: &mut Site) -> (Client, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    (site.client("a").await, site.client("b").await)
}

/// Kills a call on machine `a` with its request held up, and lets that go once `successor` has ended. Returns whether it changed anything.
async fn lands_late(
    site: &Site,
    (a, b): &(Client, Client),
    top: &str,
    call: &str,
    successor: impl Future,
) -> bool {
    let (machine, daemons) = (site.world.node("a"), crate::requeues::daemons(site));
    let hold_up = async {
        site.world.next_rare(Cue::NamesLookedUp).await;
        daemons.iter().for_each(|daemon| site.world.cut(&machine, daemon));
    };
    machine.set_link_latency(Some(Latency { usual: 50, slow_share: 0.0, slow: 0 }));
    assert!(futures::join!(hold_up, timeout(seconds(2), act(a, top, call))).1.is_err());
    successor.await;
    sleep(seconds(1)).await;
    let top = b.resolve(top).await.unwrap();
    let before = look(b, top).await;
    daemons.iter().for_each(|daemon| site.world.mend(&machine, daemon));
    sleep(seconds(10)).await;
    look(b, top).await != before
}

#[test]
fn a_killed_call_whose_request_is_held_up_undoes_no_later_change() {
    scenario(async |site| {
        let (clients, mut landed) = (two_clients(site).await, Vec::<(&str, &str)>::new());
        for (number, case @ (call, later)) in CASES.iter().enumerate() {
            let (top, b) = (&number.to_string(), &clients.1);
            b.mkdir_path(top).await.unwrap();
            act(b, top, "save f; save g; mkdir e; mkdir d; mkdir d/sub; save d/sub/f").await.unwrap();
            sleep(seconds(1)).await;
            let successor = async { act(b, top, later).await.unwrap() };
            landed.extend(lands_late(site, &clients, top, call, successor).await.then_some(case));
        }
        assert!(landed.is_empty(), "{landed:#?}");
    });
}

#[test]
fn it_undoes_no_write_through_a_descriptor_that_was_open_already() {
    scenario(async |site| {
        let clients = two_clients(site).await;
        for (call, closes) in
            [("unlink f", false), ("rename g f", false), ("rename f g", true), ("date f 1", false)]
        {
            clients.1.mkdir_path(call).await.unwrap();
            act(&clients.1, call, "save f; save g").await.unwrap();
            let mut file = clients.1.open_path(&format!("{call}/f")).await.ok();
            let successor = async {
                file.as_ref().unwrap().write(0, b"later").await.unwrap();
                file.take_if(|_| closes);
            };
            assert!(!lands_late(site, &clients, call, call, successor).await, "{call}");
        }
    });
}

#[test]
fn a_distant_client_gets_its_turn_at_an_inode_that_near_ones_keep_changing() {
    scenario(async |site| {
        let (a, b) = two_clients(site).await;
        b.mkdir_path("d/e").await.unwrap();
        site.world.node("a").set_link_latency(Some(Latency { usual: 700, slow_share: 0.0, slow: 0 }));
        let keep_changing = async |_| -> Result<()> {
            loop {
                act(&b, "d", "chmod e 1").await?;
                sleep(seconds(1) / 100).await;
            }
        };
        tokio::select! {
            biased;
            outcome = timeout(seconds(60), act(&a, "d", "chown e 7")) => outcome.expect("it starved").unwrap(),
            outcome = try_join_all((0..3).map(keep_changing)) => panic!("{outcome:?}"),
        }
    });
}

/// Kills a call on machine `a` with its second attempt held up, and lets that go once `successor` has ended.
async fn kill_in_its_turn(site: &Site, call: impl Future, successor: impl Future) {
    sleep(seconds(5)).await;
    let (machine, leader) = (site.world.node("a"), site.world.node("m0"));
    site.world.cut(&leader, &machine);
    let hold_up_second_attempt = async {
        sleep(seconds(1) / 10).await;
        site.world.cut(&machine, &leader);
        site.world.mend(&leader, &machine);
    };
    assert!(futures::join!(timeout(seconds(1) / 5, call), hold_up_second_attempt).0.is_err());
    successor.await;
    site.world.mend(&machine, &leader);
    sleep(seconds(5)).await;
}

#[test]
fn a_second_attempt_that_is_held_up_briefly_undoes_no_write() {
    for (renames, lists) in [(false, false), (false, true), (true, false), (true, true)] {
        scenario(async |site| {
            let (a, b) = two_clients(site).await;
            b.create_path("g", OpenOptions::default()).await.unwrap();
            let file = b.create_path("f", OpenOptions::default()).await.unwrap();
            let is_there = async || match lists {
                true => {
                    b.readdir(ROOT, Cookie::DOT_DOT, 9).await.unwrap().iter().any(|it| it.id == file.id())
                }
                false => b.resolve("f").await.ok() == Some(file.id()),
            };
            let call = async {
                match renames {
                    true => a.rename(ROOT, b"g", ROOT, b"f", RenameMode::Replace).await,
                    false => a.unlink(ROOT, b"f").await,
                }
            };
            let successor = async {
                file.write(0, b"later").await.unwrap();
                assert!(is_there().await);
            };
            kill_in_its_turn(site, call, successor).await;
            assert!(is_there().await, "a dead caller deleted a later write");
        });
    }
}

#[test]
fn nor_does_it_hide_a_writes_time() {
    scenario(async |site| {
        let (a, b) = two_clients(site).await;
        let file = b.create_path("f", OpenOptions::default()).await.unwrap();
        let changes = Changes { mtime: Some(SetTime::At(Timestamp(1).into())), ..Changes::default() };
        let (id, (written, open_for_writing, lease, bar, token)) = (file.id(), Default::default());
        let call = a.ask(SetAttributes { id, changes, written, open_for_writing, lease, bar, token });
        kill_in_its_turn(site, call, async { file.write(0, b"later").await.unwrap() }).await;
        assert_ne!(b.stat(id).await.unwrap().mtime, Timestamp(1).into());
    });
}
