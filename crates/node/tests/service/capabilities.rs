//! What ends a right to write that the mount cannot take back by itself: a capability, or a descriptor on a silent node.

use client::namespace::{Access, Changes, Credentials, LEASE_TIME, OpenOptions, Refusal};
use client::{Client, Error, File, Handle, LayoutCheck, Options, Servers};
use protocol::FileId;
use protocol::guest::Right;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const USER: u32 = 1000;

/// A process that has got a capability to write, and never asks its mount again.
pub async fn guest(site: &Site, mount: &Client, handle: &Handle) -> File {
    let pass = handle.pass(USER, Right::Write).unwrap();
    let (host, terms) = (site.world.node("guest").boot_for_scenario(), pass.capability.terms.clone());
    let servers = Servers::new(&host, pass.credential, Options::default());
    servers.cap_cache().unwrap().keep(pass.capability);
    handle.layout().groups.iter().for_each(|&group| servers.learn(mount.servers().group(group).unwrap()));
    let (layout, check) = (handle.layout().clone(), LayoutCheck::valid_in(pass.era));
    let file = File::new(&servers, terms.file, layout, check, terms.generation, pass.after).for_user(USER);
    file.learn_token(terms.token);
    file.write(0, b"allowed").await.unwrap();
    file
}

async fn set_uid(client: &Client, file: FileId) -> client::Result<()> {
    client.set_attributes(file, Changes { mode: Some(0o4777), ..Changes::default() }).await.map(drop)
}

fn user() -> Credentials {
    Credentials::new(USER, USER, [])
}

#[test]
fn a_capability_ends_with_the_lease_of_its_mount_and_the_next_lease_issues_good_ones() {
    scenario(async |site| {
        site.cluster(5).await;
        let mount = site.client("a").await;
        let handle = mount.create_path("f", OpenOptions::default()).await.unwrap();
        let file = guest(site, &mount, &handle).await;
        site.world.node("a").pause();
        sleep(LEASE_TIME + seconds(10)).await;
        assert!(matches!(file.write(0, b"late").await, Err(Error::Denied)));

        site.power_off("guest");
        site.world.node("a").resume();
        sleep(LEASE_TIME).await;
        guest(site, &mount, &handle).await;
    });
}

#[test]
fn a_set_id_bit_ends_earlier_capabilities_and_the_next_write_on_its_own_mount_clears_it() {
    scenario(async |site| {
        site.cluster(5).await;
        let mount = site.client("a").await;
        let handle = mount.create_path("f", OpenOptions::default()).await.unwrap();
        let file = guest(site, &mount, &handle).await;
        set_uid(&mount, handle.id()).await.unwrap();
        assert!(file.write(0, b"late").await.is_err());
        assert_eq!(handle.read(0, 100).await.unwrap(), "allowed");

        assert!(handle.must_clear_set_id(user));
        handle.clear_set_id(user()).await.unwrap();
        handle.write(0, b"changed").await.unwrap();
        assert!(!handle.must_clear_set_id(user));
        assert_eq!(mount.describe(handle.id()).await.unwrap().mode, 0o777);
    });
}

#[test]
fn a_set_id_bit_is_refused_beside_another_nodes_writer_and_fences_one_that_has_lapsed() {
    scenario(async |site| {
        site.cluster(5).await;
        let (writer, owner) = (site.client("a").await, site.client("b").await);
        let handle = writer.create_path("f", OpenOptions::default()).await.unwrap();
        assert!(matches!(set_uid(&owner, handle.id()).await, Err(Error::Refused(Refusal::TextBusy))));
        site.world.node("a").pause();
        sleep(LEASE_TIME + seconds(10)).await;
        set_uid(&owner, handle.id()).await.unwrap();
        site.world.node("a").resume();
        assert!(matches!(handle.write(0, b"late").await, Err(Error::Fenced)));
    });
}

#[test]
fn a_reader_that_becomes_a_writer_learns_of_a_set_id_bit() {
    scenario(async |site| {
        site.cluster(5).await;
        let (reader, owner) = (site.client("a").await, site.client("b").await);
        let made = owner.create_path("f", OpenOptions::default()).await.unwrap();
        let _reading = reader.open_for(made.id(), Access::READ).await.unwrap();
        set_uid(&owner, made.id()).await.unwrap();
        assert!(reader.open(made.id()).await.unwrap().must_clear_set_id(user));
    });
}

#[test]
fn a_capability_ends_once_its_writes_have_used_up_a_quota() {
    use client::namespace::{Account, SetQuota};
    scenario(async |site| {
        site.cluster(5).await;
        let mount = site.client("a").await;
        mount.ask(SetQuota { account: Account::User(0), bytes: Some(1000), files: None }).await.unwrap();
        let handle = mount.create_path("f", OpenOptions::default()).await.unwrap();
        assert!(!handle.try_admit_guest(1001) && handle.try_admit_guest(7));
        let file = guest(site, &mount, &handle).await;
        sleep(seconds(10)).await;
        file.write(0, &[1; 2000]).await.unwrap();
        sleep(seconds(5)).await;
        assert!(file.write(2000, b"late").await.is_err());
        assert_eq!(handle.measure().await.unwrap().size, 2000);
        assert!(!handle.try_admit_guest(0));
    });
}
