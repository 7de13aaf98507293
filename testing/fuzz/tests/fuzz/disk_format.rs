//! Pins what is on disk. `golden/disks-VERSION.bin` is a whole cluster's disks, on which every build of that version
//! must run, and `golden/disk-VERSION.txt` has the definition of every table and stored type.

use std::io;
use std::path::Path;

use client::Client;
use cue::Cue;
use host::Access;
use protocol::namespace::{Permissions, ROOT, XattrMode};
use protocol::wire;
use serde::{Deserialize, Serialize};
use simhost::World;
use stripeline_fuzz::{NAMES, Site, connect, contents, simulate, start};

/// Runs of this many zeros are left out.
const GRAIN: usize = 32;

#[derive(Serialize, Deserialize)]
struct Saved {
    node: String,
    directory: String,
    name: String,
    length: u64,
    grains: Vec<(u64, Vec<u8>)>,
}

/// Leaves some of everything in the indexes, and the last write only in the logs.
async fn live(site: &Site) -> client::Result<()> {
    let (client, file) = (&site.client, site.bystander.file());
    let directory = client.mkdir_path("/directory").await?;
    client.symlink(directory, b"link", b"target", Permissions::default()).await?;
    client.set_xattr(file.id(), b"user.name", b"value", XattrMode::Any).await?;
    client.unlink(ROOT, b"scratch").await?;
    client.truncate(file.id(), 9000).await?;
    site.linger().await;
    file.write(9500, b"last").await
}

async fn recall(client: &Client) -> client::Result<()> {
    let handle = client.open_path("/bystander").await?;
    assert!(handle.file().read(0, 1 << 16).await? == [&contents()[..9000], &[0; 500], b"last"].concat());
    assert_eq!(client.get_xattr(handle.id(), b"user.name").await?, b"value");
    let link = client.find(client.resolve("/directory").await?, b"link").await?;
    assert_eq!(client.readlink(link.id).await?, b"target");
    assert!(client.find(ROOT, b"scratch").await.is_err());
    handle.file().write(0, b"more").await
}

fn save(world: &World, node: &str, path: &str) -> io::Result<Saved> {
    let (directory, name) = path.rsplit_once('/').expect("every file is in a directory");
    let file = world.node(node).boot().open_disk(Path::new(directory))?.open(name, Access::Cached)?;
    let mut bytes = vec![0; file.length()? as usize];
    file.read_at(0, &mut bytes)?;
    let grains = (0..).step_by(GRAIN).zip(bytes.chunks(GRAIN).map(Vec::from));
    let grains = grains.filter(|(_, grain)| grain.iter().any(|&byte| byte != 0)).collect();
    Ok(Saved {
        node: node.into(),
        directory: directory.into(),
        name: name.into(),
        length: bytes.len() as u64,
        grains,
    })
}

fn restore(world: &World, saved: &Saved) -> io::Result<()> {
    let disk = world.node(&saved.node).boot().open_disk(Path::new(&saved.directory))?;
    let file = disk.open(&saved.name, Access::Cached)?;
    file.set_length(saved.length)?;
    saved.grains.iter().try_for_each(|(offset, grain)| file.write_at(*offset, grain))
}

fn make_disks() -> Vec<u8> {
    simulate(async |world| {
        live(&Site::new(world.clone()).await).await.expect("the cluster is whole");
        let files = NAMES
            .iter()
            .flat_map(|&node| world.node(node).files().into_iter().map(move |file| (node, file.0)));
        let saved: io::Result<Vec<_>> = files.map(|(node, path)| save(&world, node, &path)).collect();
        wire::encode(&saved.expect("the disks are sound")).into()
    })
}

#[test]
fn no_table_or_stored_type_changes_unnoticed() {
    crate::assert_pinned("disk", "engine::DISK_VERSION", engine::DISK_VERSION, &crate::schema::stored());
}

#[test]
fn a_cluster_runs_on_the_disks_that_the_first_build_of_this_version_wrote() {
    run_on_disks_of(engine::DISK_VERSION);
}

#[test]
fn a_cluster_migrates_the_disks_of_each_earlier_version() {
    (engine::PREVIOUS_DISK_VERSION..engine::DISK_VERSION).for_each(run_on_disks_of);
}

fn run_on_disks_of(version: u32) {
    let saved: Vec<Saved> =
        wire::decode(&crate::golden("disks", version, "bin", make_disks)).expect("the file is whole");
    simulate(async |world| {
        saved.iter().try_for_each(|file| restore(&world, file)).expect("the disks are sound");
        for name in NAMES {
            start(&world, name).await.expect("the node starts");
        }
        let client = connect(&world.node("client").boot()).await.expect("the service is back");
        recall(&client).await.expect("all is there");
        for file in saved.iter().filter(|file| file.name.starts_with("format")) {
            let now = world.node(&file.node).contents(&format!("{}/{}", file.directory, file.name));
            let is_closed_to_old_builds = |bytes: Vec<u8>| bytes[8..12] == engine::DISK_VERSION.to_be_bytes();
            assert!(now.is_some_and(is_closed_to_old_builds), "{}", file.directory);
        }
        for damage in [Cue::IndexRebuilt, Cue::LogSalvaged, Cue::RecordsRefused] {
            assert_eq!(world.count_rare(damage), 0, "{damage}");
        }
    });
}
