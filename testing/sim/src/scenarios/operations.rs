//! An operator's commands in random order: backups and restores, among `migrate`, the trash, forced removals and changes of code.
//!
//! A restore undoes names, so a file is known by the number in its first bytes. After each `fsck` every file is read, in the
//! trash and in `lost+found` too. Each must have its latest bytes, none may be missing unless it was emptied from the trash,
//! and `fsck` must have named just those that cannot be read. Each run ends with more losses than a code allows.

use std::collections::{BTreeMap, BTreeSet};

use client::namespace::trash::{DiscardTrash, ListTrash, RestoreTrash, SetTrash, TrashEntry};
use client::namespace::{Access, Cookie, OpenOptions, Place, ROOT, Recode, Refusal};
use client::{Client, Error, Handle};
use cue::Cue;
use layout::Code;
use protocol::FileId;
use protocol::cluster::{AddCode, CodeError, RemoveCode, Retirement, SetCode};
use protocol::namespace::ReleaseTrash;
use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::faults::sparing_a_majority;
use crate::scenarios::props::{accept_losses, retire, status};
use crate::scenarios::restores::{recover, take_backup};
use crate::traps::SECOND;
use crate::workload::Workload;
use crate::{Failure, Plan, inspection};

const STEPS: usize = 40;
const CODES: [&str; 3] = ["2+2", "3+2", "4+2"];
const FOLDERS: [&str; 2] = ["kept", "lost+found"];
const NUMBER_BYTES: usize = size_of::<usize>();
const SIZE_MAX: usize = 6000;

impl Plan {
    /// A sound cluster, whose only trouble is its operator.
    pub fn draw_operations(dice: &Dice) -> Self {
        let plan = Self::quiet(dice, CODES[0], 9).with_shipped_timers();
        Self { operations: true, deadline: SECOND * 30, relays: true, shrunken: dice.chance(0.3), ..plan }
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Create,
    Overwrite,
    Truncate,
    Delete,
    Undelete,
    EmptyTrash,
    Migrate,
    ChangeCode,
    ForceOut,
    Backup,
    Restore,
}

use Step::*;

const WEIGHTS: [(u32, Step); 11] = [
    (6, Create),
    (4, Overwrite),
    (2, Truncate),
    (4, Delete),
    (3, Undelete),
    (1, EmptyTrash),
    (4, Migrate),
    (2, ChangeCode),
    (1, ForceOut),
    (3, Backup),
    (3, Restore),
];

/// What its user last did with a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Kept,
    Deleted,
    /// Deleted before the trash was emptied. A restore may yet bring it back.
    GivenUp,
}

/// A file with a name, or in the trash.
struct Entry {
    folder: FileId,
    name: Vec<u8>,
    id: FileId,
    /// As `fsck` gives it.
    path: String,
    trashed: Option<TrashEntry>,
}

struct Site<'a> {
    cluster: &'a Cluster,
    workload: &'a Workload,
    client: Client,
    /// By their numbers.
    files: Vec<(Vec<u8>, Fate)>,
    backups: Vec<Vec<u8>>,
    /// How many names have been made up.
    names: usize,
}

impl Site<'_> {
    fn dice(&self) -> &Dice {
        self.cluster.world.dice()
    }

    fn new_name(&mut self) -> String {
        self.names += 1;
        self.names.to_string()
    }

    fn random_bytes(&self, len: usize) -> Vec<u8> {
        Vec::from_iter((0..len).map(|_| self.dice().word() as u8))
    }

    fn random_code(&self) -> Code {
        self.dice().pick(&CODES).parse().expect("it is a code")
    }

    async fn entries(&self) -> client::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for folder_name in FOLDERS {
            let folder = match self.client.resolve(folder_name).await {
                Err(Error::Refused(Refusal::NotFound)) => continue,
                found => found?,
            };
            let path = |name: &[u8]| format!("/{folder_name}/{}", String::from_utf8_lossy(name));
            for it in self.client.readdir(folder, Cookie::DOT_DOT, 1000).await? {
                entries.push(Entry { folder, path: path(&it.name), name: it.name, id: it.id, trashed: None });
            }
            let trash = ListTrash { top: ROOT, directory: folder, ..Default::default() };
            for it in self.client.ask(trash).await?.entries {
                let path = format!("{} (version {} in the trash)", path(&it.name), it.id.0);
                entries.push(Entry { folder, path, name: it.name.clone(), id: it.inode, trashed: Some(it) });
            }
        }
        Ok(entries)
    }

    /// Opens a file, and reads its number. Between a restore and `fsck`, a name may be that of a deleted file.
    async fn open(&self, entry: &Entry, access: Access) -> client::Result<Option<(Handle, usize)>> {
        let open = async {
            let handle = self.client.open_for(entry.id, access).await?;
            let number = number_in(&handle.read(0, NUMBER_BYTES).await?);
            Ok((handle, number))
        };
        match open.await {
            Err(Error::Stale) => Ok(None),
            opened => opened.map(Some),
        }
    }

    async fn take(&mut self, step: Step) -> client::Result<()> {
        tracing::debug!("{step:?}");
        match step {
            Create => self.create().await?,
            Overwrite | Truncate | Delete | Undelete | Migrate => {
                let mut entries = self.entries().await?;
                entries.retain(|entry| entry.trashed.is_some() == matches!(step, Undelete));
                if !entries.is_empty() {
                    self.change(step, &entries[self.dice().range(0..entries.len())]).await?;
                }
            }
            EmptyTrash => self.empty_trash().await?,
            ChangeCode => self.change_code().await?,
            ForceOut => self.force_out(1).await,
            Backup => self.backups.push(take_backup(self.cluster).await.expect("the service is up")),
            Restore => unreachable!("it takes other steps"),
        }
        sleep(self.dice().millis(0..=3000)).await;
        Ok(())
    }

    async fn create(&mut self) -> client::Result<()> {
        let rest = self.random_bytes(self.dice().range(1..SIZE_MAX));
        let bytes = [&self.files.len().to_le_bytes()[..], &rest].concat();
        let path = format!("{}/{}", FOLDERS[0], self.new_name());
        let file = self.client.create_path(&path, OpenOptions::default()).await?;
        file.write_all(0, &bytes).await?;
        file.sync().await?;
        self.files.push((bytes, Fate::Kept));
        Ok(())
    }

    async fn change(&mut self, step: Step, entry: &Entry) -> client::Result<()> {
        let access = if matches!(step, Overwrite | Truncate) { Access::READ_WRITE } else { Access::READ };
        let Some((file, number)) = self.open(entry, access).await? else { return Ok(()) };
        tracing::debug!("{step:?} of file {number}, at {}", entry.path);
        let (mut bytes, mut fate) = (self.files[number].0.clone(), Fate::Kept);
        let offset = self.dice().range(NUMBER_BYTES..=bytes.len());
        match step {
            Overwrite => {
                let new = self.random_bytes(self.dice().range(1..SIZE_MAX / 4));
                file.write_all(offset as u64, &new).await?;
                file.sync().await?;
                bytes.splice(offset..bytes.len().min(offset + new.len()), new);
            }
            Truncate => {
                self.client.truncate(entry.id, offset as u64).await?;
                bytes.truncate(offset);
            }
            Delete => {
                self.client.unlink(entry.folder, &entry.name).await?;
                fate = Fate::Deleted;
            }
            Undelete => self.undelete(entry).await?,
            _ => {
                drop(file);
                let code = self.random_code();
                self.cluster.service().call(AddCode(code)).await?.expect("the code fits");
                return self.migrate(entry, code).await;
            }
        }
        self.files[number] = (bytes, fate);
        Ok(())
    }

    async fn undelete(&mut self, entry: &Entry) -> client::Result<()> {
        let entries = Vec::from_iter(entry.trashed.iter().map(|it| (it.id, self.new_name().into())));
        self.client.ask(RestoreTrash { top: ROOT, into: entry.folder, entries }).await?.remove(0)?;
        Ok(())
    }

    async fn migrate(&self, entry: &Entry, code: Code) -> client::Result<()> {
        let order = Recode { id: entry.id, names: vec![Place::new(entry.folder, &entry.name)], code };
        match self.client.recode(order, |_| {}).await {
            Ok(_) | Err(Error::Stale) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn empty_trash(&mut self) -> client::Result<()> {
        let entries = self.entries().await?.into_iter().filter_map(|entry| Some(entry.trashed?.id)).collect();
        self.client.ask(DiscardTrash { top: ROOT, entries }).await?;
        self.files.iter_mut().filter(|it| it.1 == Fate::Deleted).for_each(|it| it.1 = Fate::GivenUp);
        Ok(())
    }

    /// Moves every file to one code, and removes the others.
    async fn change_code(&mut self) -> client::Result<()> {
        let (code, service) = (self.random_code(), self.cluster.service());
        service.call(SetCode { code, first_code: None }).await?.expect("the code fits");
        for entry in self.entries().await?.iter().filter(|entry| entry.trashed.is_none()) {
            self.migrate(entry, code).await?;
        }
        self.empty_trash().await?;
        sleep(SECOND * 5).await;
        for other in CODES.map(|it| it.parse().expect("it is a code")).into_iter().filter(|&it| it != code) {
            // After a restore, files can stay in the trash.
            let answer = service.call(RemoveCode(other)).await?;
            assert!(matches!(answer, Ok(()) | Err(CodeError::InUse { .. })), "{answer:?}");
        }
        Ok(())
    }

    /// Destroys servers, though no majority of the voters, forces them out, and adds as many.
    async fn force_out(&self, count: usize) {
        let (cluster, before) = (self.cluster, status(self.cluster).await);
        let mut daemons = cluster.with_role(Role::Store);
        daemons.sort_by_cached_key(|_| self.dice().word());
        let lost = sparing_a_majority(daemons, &before.voters, count);
        lost.iter().for_each(|daemon| cluster.scrap(daemon));
        let servers =
            before.servers.iter().filter(|it| lost.iter().any(|daemon| daemon.address() == it.address));
        sleep(SECOND * 12).await;
        for server in servers {
            assert_eq!(retire(cluster, server.id, Retirement::ForceTrustingClocks).await, Ok(()));
            cluster.add(Role::Store);
        }
        sleep(SECOND * 60).await;
    }

    /// Goes back to any backup. Users may go on before the operator has run `fsck`.
    async fn restore(&mut self) -> Result<(), Failure> {
        let (cluster, backup) = (self.cluster, self.dice().range(0..self.backups.len()));
        tracing::debug!("restores backup {backup} of {}", self.backups.len());
        self.client.shutdown().await;
        cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        recover(cluster, &cluster.with_role(Role::Meta)[0], &self.backups[backup]).await;
        // To force out again the servers that the backup still has.
        cluster.has_operator.set(true);
        sleep(SECOND * 30).await;
        inspection::await_health(cluster).await?;
        cluster.has_operator.set(false);
        self.client = self.workload.worker(cluster).await.client;
        for _ in 0..self.dice().range(0..4) {
            let step = self.dice().pick(&[Create, Overwrite, Delete, Undelete, EmptyTrash, Migrate, Backup]);
            self.take(step).await.map_err(failed(step))?;
        }
        self.audit(false).await
    }

    /// Runs `fsck`, and reads every file.
    async fn audit(&self, may_be_damaged: bool) -> Result<(), Failure> {
        let report = fsck::check(&self.client, "/", |_| {}).await.map_err(failed("fsck"))?;
        let entries = self.entries().await.map_err(failed("a listing"))?;
        let (mut found, mut unreadable) = (BTreeSet::new(), BTreeMap::new());
        for entry in &entries {
            let read =
                async { self.client.open_for(entry.id, Access::READ).await?.read(0, SIZE_MAX * 20).await };
            match read.await {
                Ok(bytes) if bytes == self.files[number_in(&bytes)].0 => _ = found.insert(number_in(&bytes)),
                Ok(_) => return Err(Failure::Error(format!("{} has wrong bytes", entry.path))),
                Err(error) => _ = unreadable.insert(entry.path.clone(), error),
            }
        }
        let path_of = |problem: &fsck::Problem| problem.to_string().split(':').take(1).collect::<String>();
        let named = BTreeSet::from_iter(report.problems.iter().map(path_of));
        let is_due = |number: &usize| self.files[*number].1 != Fate::GivenUp && !found.contains(number);
        let missing = Vec::from_iter((0..self.files.len()).filter(is_due));
        if !unreadable.is_empty() {
            tracing::debug!(rare = Cue::FilesLostBeyondTheCode.text(), ?unreadable);
        }
        let walked = (entries.len() + report.removed.len()) as u64;
        let agrees = named.iter().eq(unreadable.keys()) && report.files + report.trashed_files == walked;
        match agrees && missing.len() <= unreadable.len() && (may_be_damaged || unreadable.is_empty()) {
            true => Ok(()),
            false => {
                Err(Failure::Error(format!("files {missing:?} are missing; {unreadable:?}; {report:?}")))
            }
        }
    }

    async fn delete_all(&mut self) -> client::Result<()> {
        self.client.ask(ReleaseTrash).await?;
        for entry in self.entries().await?.iter().filter(|entry| entry.trashed.is_some()) {
            self.undelete(entry).await?;
        }
        self.client.ask(SetTrash { top: ROOT, keep: None }).await?;
        for entry in self.entries().await? {
            self.client.unlink(entry.folder, &entry.name).await?;
        }
        for folder in self.client.readdir(ROOT, Cookie::DOT_DOT, 10).await? {
            self.client.rmdir(ROOT, &folder.name).await?;
        }
        self.empty_trash().await
    }
}

fn number_in(bytes: &[u8]) -> usize {
    usize::from_le_bytes(*bytes.first_chunk().expect("a file has lost its first bytes"))
}

fn failed(what: impl std::fmt::Debug) -> impl Fn(Error) -> Failure {
    move |error| Failure::Error(format!("{what:?} failed: {error:?}"))
}

pub(crate) async fn operate(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let client = workload.worker(cluster).await.client;
    client.mkdir_path(FOLDERS[0]).await.expect("all is well");
    client.ask(SetTrash { top: ROOT, keep: Some(SECOND * 86_400) }).await.expect("all is well");
    let mut site = Site { cluster, workload, client, files: Vec::new(), backups: Vec::new(), names: 0 };
    let drawn = (0..STEPS).map(|_| cluster.world.dice().weighted(&WEIGHTS));
    for step in [Create, Create, Backup].into_iter().chain(drawn).chain([Restore]) {
        match step {
            Restore => Box::pin(site.restore()).await?,
            _ => Box::pin(site.take(step)).await.map_err(failed(step))?,
        }
        inspection::await_health(cluster).await?;
    }
    site.force_out(3).await;
    Box::pin(site.audit(true)).await?;
    Box::pin(site.delete_all()).await.map_err(failed("the last deletions"))?;
    accept_losses(cluster).await;
    site.client.shutdown().await;
    Ok(())
}

#[test]
fn restores_among_other_commands_lose_no_file_and_fsck_agrees_with_reading() {
    let damaged = (0..4).filter(|&seed| {
        let report = crate::simulate(seed, simhost::Tracing::Off, Plan::draw_operations);
        report.outcome.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        report.rare.contains_key(&Cue::FilesLostBeyondTheCode)
    });
    assert!(damaged.count() > 0, "fsck had no file to name");
}
