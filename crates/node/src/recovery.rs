//! `stripeline recover`: gives a stopped node's directory a new voter, made from the best copy of the metadata.
//!
//! [`Recovery::plan`] asks every node that it can find, chooses the copy, and replaces nothing. [`Recovery::run`]
//! builds the new voter beside the old one, and then swaps them. Everything else happens when the node starts: its voter
//! leads alone, notices that it has gone back (`meta::history`), and enlists the others.

mod unused;

use std::fs::{self, File};
use std::io::{self, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use client::{Inspection, MetaLink};
use consensus::VoterId;
use engine::Engine;
use futures::StreamExt;
use host::{Disk, Host};
use meta::backup::{BackupError, LATEST, Reader};
use protocol::backup::CopyInfo;
use protocol::history::RecoveryId;
use protocol::meta::{ClusterId, Edition};
use protocol::{ServerId, Timestamp};

pub(crate) use self::unused::check_first_start;
use crate::folders::Owner;
use crate::{BACKUPS, RECORDS, VOTER, identity};

const NEW_VOTER: &str = "voter.new";
/// The new voter once it is whole. From then on the recovery is finished by whoever next uses the directory.
const READY_VOTER: &str = "voter.ready";
const OLD_VOTER: &str = "voter.before-recovery";
const FETCHED: &str = "backup.fetched";
/// What a recovery opens by path in the node's directory, and so must be nobody else's.
pub const TRUSTED_ENTRIES: [&str; 6] = [VOTER, NEW_VOTER, READY_VOTER, BACKUPS, RECORDS, FETCHED];

/// Why there will be no recovery. The node's directory is as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum Refusal {
    #[error("{} is in use; stop its node first", .0.display())]
    InUse(PathBuf),
    #[error("cannot use {}: {error}", path.display())]
    Disk { path: PathBuf, error: io::Error },
    #[error("cannot use {}: {error}", path.display())]
    Engine { path: PathBuf, error: engine::Error },
    #[error("cannot use {}: {error}", path.display())]
    Backup { path: PathBuf, error: BackupError },
    #[error("{what} belongs to file system {theirs}, and the copy to {ours}; check --dir, --from and --meta")]
    OtherCluster { what: String, theirs: ClusterId, ours: ClusterId },
    #[error("cannot tell whether a quorum lives: {0}")]
    Unheard(String),
    #[error("the metadata service has a quorum, and {0} leads it; there is nothing to recover")]
    Leads(String),
    #[error(
        "a quorum lives: {alive} of the {all} voters still have their copies; start every one of them instead, \
         and then see `stripeline status`"
    )]
    QuorumLives { alive: usize, all: usize },
    #[error(
        "{0} has a better copy of the metadata; stop that node, and run `stripeline recover` on its directory, or \
         repeat this command while it is stopped to use the older copy"
    )]
    BetterCopy(String),
    #[error(
        "{} has no copy of the metadata, and no node that answers has one; start the storage servers, name some with \
         --meta, or give a backup with --from",
        .0.display()
    )]
    NoCopy(PathBuf),
    #[error(
        "{} is from an earlier release, and to read it would upgrade it for good; recover with that release, start this \
         one on the directory once, or give a backup with --from",
        .0.display()
    )]
    EarlierFormat(PathBuf),
}

/// Where a copy of the metadata is.
#[derive(Clone, Debug)]
pub enum Source {
    /// In the directory's own voter, which has this id.
    Voter(u64),
    /// In the directory's own voter, which a recovery made and which has never run.
    UnusedRecovery,
    /// In the voter that such a recovery has put aside.
    KeptVoter(PathBuf),
    /// In a backup on this machine.
    File(PathBuf),
    /// In the backup that the storage server at this address keeps.
    Server(String),
}

/// A recovery that has been checked, and holds the directory.
pub struct Recovery {
    host: Host,
    dir: PathBuf,
    disk: Arc<dyn Disk>,
    /// None if no node has started on the directory.
    node: Option<ServerId>,
    id: RecoveryId,
    /// Whether the operator has named the backup.
    is_named: bool,
    /// Whether the directory's voter is [`Source::UnusedRecovery`].
    replaces_unused: bool,
    /// Lets the node take over though half of the storage servers are silent. The operator may set it before [`Self::run`].
    pub is_without_servers: bool,
    /// The copy that will be used.
    pub copy: CopyInfo,
    /// Where it is.
    pub source: Source,
    /// The voters that did not answer, or cannot use their files, and so may have a better one.
    pub silent_voters: Vec<String>,
    /// Better copies, which are passed over because a file was named.
    pub passed_over: Vec<Source>,
    /// What could not be read, and so was left out.
    pub unreadable: Vec<Refusal>,
}

impl Recovery {
    /// Chooses a copy, or refuses. `link` leads to the other nodes.
    pub async fn plan(
        host: &Host,
        dir: &Path,
        from: Option<&Path>,
        link: &MetaLink,
    ) -> Result<Self, Refusal> {
        let named = from.map(|file| Ok((check_backup(file)?, Source::File(file.into())))).transpose()?;
        if named.is_none() {
            fs::metadata(dir).map_err(at(dir))?;
        }
        let lock = host.open_disk(dir).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Refusal::InUse(dir.into()),
            _ => at(dir)(error),
        })?;
        swap_voters(dir, &*lock).map_err(at(dir))?;
        let identity = identity::last(&*lock).map_err(at(dir))?;
        let (node, directory) = (identity.as_ref().map(|it| it.server), identity.and_then(|it| it.directory));
        check_owners(dir, node, directory.as_ref().map(|it| it.cluster))?;
        let mut unreadable = Vec::new();
        let (mut own, mut addresses) = read_directory(host, dir, &mut unreadable).await;
        let origin = unused::origin(&*lock, directory.as_ref().map(|it| it.recovery).unwrap_or_default());
        // It may be the best copy, so it is not merely left out.
        if named.is_none()
            && unreadable.iter().any(|it| matches!(it, Refusal::EarlierFormat(path) if path.ends_with(VOTER)))
        {
            return Err(Refusal::EarlierFormat(dir.join(VOTER)));
        }

        let clusters = directory.iter().map(|it| it.cluster).chain(own.iter().map(|(copy, _)| copy.cluster));
        let cluster = named.iter().map(|(copy, _)| copy.cluster).chain(clusters.clone()).next();
        if let Some((ours, theirs)) =
            cluster.and_then(|ours| Some((ours, clusters.take(1).find(|&it| it != ours)?)))
        {
            return Err(Refusal::OtherCluster { what: dir.display().to_string(), theirs, ours });
        }
        for copy in own.iter().chain(&named).map(|(copy, _)| copy).chain(&origin) {
            addresses
                .extend(copy.voters.iter().map(|(_, voter)| &voter.address).chain(&copy.servers).cloned());
        }
        directory.into_iter().for_each(|directory| link.adopt(directory));
        let others = link.inspect_all(cluster, addresses).await;
        let latest = others.directory.as_ref().map(|directory| directory.recovery).unwrap_or_default();
        // A run that was cut short can leave its note beside the old voter.
        let is_new = own.iter().any(|(copy, _)| copy.progress.recovery > latest);
        let origin = unused::origin(&*lock, latest).filter(|_| is_new);
        let replaces_unused = origin.is_some();
        if let Some(origin) = origin {
            look_behind_unused(host, dir, origin, &mut own, &mut unreadable).await;
        }
        check_no_quorum(&others, cluster, &own)?;

        let is_named = named.is_some();
        let chosen = match named {
            Some(named) => Some(named),
            None => best_copy(dir, link, &own, &others, &mut unreadable).await,
        };
        // The voter of an earlier recovery keeps its files for good, so it must not stand in the way of a named backup.
        let better_voter = others
            .best_voter()
            .filter(|(_, it)| !is_named || it.progress.recovery >= latest)
            .filter(|(_, it)| chosen.as_ref().is_none_or(|own| it.progress > own.0.progress));
        if let Some((address, _)) = better_voter {
            return Err(Refusal::BetterCopy(address.into()));
        }
        let (copy, source) = chosen.ok_or_else(|| Refusal::NoCopy(dir.into()))?;

        let backups =
            others.backups().into_iter().map(|(address, it)| (it.clone(), Source::Server(address.into())));
        let known: Vec<_> = own.into_iter().chain(backups).collect();
        let recoveries = known
            .iter()
            .map(|(it, _)| it.progress.recovery)
            .chain(others.directory.iter().map(|it| it.recovery));
        let id = next_id(host, recoveries.fold(copy.progress.recovery, Ord::max));
        let is_silent = |voter| {
            !others.is_running(voter)
                && !known.iter().any(|it| matches!(it.1, Source::Voter(own) if own == voter))
        };
        let is_empty = |address| others.reports.get(address).is_some_and(|it| it.leftovers.is_none());
        let silent = copy.voters.iter().filter(|(id, voter)| is_silent(*id) && !is_empty(&voter.address));
        let silent_voters = silent.map(|(_, voter)| voter.address.clone()).collect();
        let passed_over = known
            .into_iter()
            .filter(|(it, _)| is_named && it.progress > copy.progress)
            .map(|it| it.1)
            .collect();
        Ok(Self {
            host: host.clone(),
            dir: dir.into(),
            disk: lock,
            node,
            id,
            is_named,
            replaces_unused,
            is_without_servers: false,
            copy,
            source,
            silent_voters,
            passed_over,
            unreadable,
        })
    }

    /// Makes the new voter. Returns where the old one's directory is kept, if there was one.
    pub async fn run(&self) -> Result<Option<PathBuf>, Refusal> {
        let (voter, new) = (self.dir.join(VOTER), self.dir.join(NEW_VOTER));
        // Only an earlier run that was cut short leaves this, and it was never a voter.
        if new.exists() {
            fs::remove_dir_all(&new).map_err(at(&new))?;
        }
        let owner = Owner { folder: VOTER.into(), node: self.node, cluster: Some(self.copy.cluster) };
        self.disk.folder(NEW_VOTER).and_then(|folder| owner.claim(&*folder)).map_err(at(&new))?;
        let engine = open(&self.host, &new).await?;
        let filled = self.fill(&engine, &new).await;
        filled.and(engine.close().await.map_err(in_engine(&new)))?;

        unused::note(self).map_err(at(&self.dir))?;
        fs::rename(&new, self.dir.join(READY_VOTER)).and_then(|()| self.disk.sync()).map_err(at(&new))?;
        swap_voters(&self.dir, &*self.disk).map_err(at(&voter))
    }

    async fn fill(&self, engine: &Engine, path: &Path) -> Result<(), Refusal> {
        match &self.source {
            Source::Voter(_) | Source::UnusedRecovery => {
                self.copy_voter(&self.dir.join(VOTER), engine).await?
            }
            Source::KeptVoter(folder) => self.copy_voter(folder, engine).await?,
            Source::File(file) => load_backup(file, engine, path).await?,
            Source::Server(_) => load_backup(&self.dir.join(FETCHED), engine, path).await?,
        }
        found(&self.host, engine, &self.copy, self.id);
        Ok(())
    }

    async fn copy_voter(&self, folder: &Path, engine: &Engine) -> Result<(), Refusal> {
        let old = open(&self.host, folder).await?;
        let copied = consensus::recovery::copy_voter(&old, engine, meta::apply).await;
        copied.and(old.close().await).map_err(in_engine(folder))
    }
}

/// The voter of a recovery that was never used has the highest id, and would outrank every copy that has later changes. So it counts
/// as the copy that it was made from, and the voter that it has replaced counts again.
async fn look_behind_unused(
    host: &Host,
    dir: &Path,
    origin: CopyInfo,
    own: &mut Vec<(CopyInfo, Source)>,
    unreadable: &mut Vec<Refusal>,
) {
    if let Some(voter) = own.iter_mut().find(|(_, source)| matches!(source, Source::Voter(_))) {
        *voter = (origin.clone(), Source::UnusedRecovery);
    }
    let Some(folder) = kept_folders(dir, OLD_VOTER).take_while(|path| path.exists()).last() else { return };
    let kept = read_voter(host, &folder, unreadable).await.filter(|(_, copy)| copy.cluster == origin.cluster);
    own.extend(kept.map(|(_, copy)| (copy, Source::KeptVoter(folder))));
}

fn kept_folders(dir: &Path, name: &str) -> impl Iterator<Item = PathBuf> {
    (1..).map(move |number| dir.join(format!("{name}-{number}")))
}

/// Puts the ready voter in the old one's place, if there is one. It can be repeated after a crash at any point. Returns where the
/// old one is kept.
fn swap_voters(dir: &Path, disk: &dyn Disk) -> io::Result<Option<PathBuf>> {
    let Some((edition, replaces_unused)) = unused::edition(disk) else { return Ok(None) };
    let (ready, mut kept) = (dir.join(READY_VOTER), None);
    if files_in(&ready).iter().any(|name| is_format_file(name)) {
        identity::note_recovery(disk, edition)?;
        kept = put_voter_aside(dir, if replaces_unused { unused::KEPT_VOTER } else { OLD_VOTER })?;
        move_folder(&ready, &dir.join(VOTER))?;
    }
    if ready.exists() {
        fs::remove_dir_all(&ready)?;
    }
    disk.sync().map(|()| kept)
}

fn is_format_file(name: &str) -> bool {
    name.starts_with("format")
}

/// Empties a directory's `voter` folder. Returns where its files are kept, if it had any.
fn put_voter_aside(dir: &Path, name: &str) -> io::Result<Option<PathBuf>> {
    let voter = dir.join(VOTER);
    let kept = kept_folders(dir, name).find(|path| !path.exists()).filter(|_| has_files(&voter));
    if let Some(kept) = &kept {
        move_folder(&voter, kept)?;
    }
    files_in(&voter).iter().try_for_each(|owner| fs::remove_file(voter.join(owner)))?;
    Ok(kept)
}

/// Renames a folder. If either place is a mount point or a link, and so may be a disk of its own, the files are copied instead.
fn move_folder(from: &Path, to: &Path) -> io::Result<()> {
    if !from.is_symlink() && !to.is_symlink() {
        match fs::rename(from, to) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
            renamed => return renamed,
        }
    }
    // An engine cannot be opened without its format files. They come last and go first, so a crash leaves no half that would open.
    let mut names = files_in(from);
    names.sort_by_key(|name| is_format_file(name));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(to)?;
    for name in &names {
        fs::copy(from.join(name), to.join(name))?;
        [to.join(name), to.into(), to.join("..")].iter().try_for_each(|path| File::open(path)?.sync_all())?;
    }
    for name in names.iter().rev() {
        fs::remove_file(from.join(name))?;
        File::open(from)?.sync_all()?;
    }
    Ok(())
}

/// Does what [`Recovery::run`] does with a backup, in a stopped node's directory that has no `voter` folder. It uses only
/// the host's disks, so it also runs on a simulated machine. Returns the recovery's id, which is above `latest`.
pub async fn install_backup(
    host: &Host,
    dir: &Path,
    backup: &[u8],
    latest: RecoveryId,
) -> Result<RecoveryId, Refusal> {
    let (disk, path) = (host.open_disk(dir).map_err(at(dir))?, dir.join(VOTER));
    let opened = Reader::open(backup).map_err(in_backup(dir))?;
    let copy = opened.1.clone();
    let node = identity::last(&*disk).map_err(at(dir))?.map(|identity| identity.server);
    let owner = Owner { folder: VOTER.into(), node, cluster: Some(copy.cluster) };
    disk.folder(VOTER).and_then(|folder| owner.claim(&*folder)).map_err(at(&path))?;
    let (engine, id) = (open(host, &path).await?, next_id(host, latest.max(copy.progress.recovery)));
    let copy = load_pages(opened, dir, &engine, &path).await?;
    found(host, &engine, &copy, id);
    engine.close().await.map_err(in_engine(&path))?;
    identity::note_recovery(&*disk, edition(&copy, id)).map_err(at(dir))?;
    Ok(id)
}

fn next_id(host: &Host, latest: RecoveryId) -> RecoveryId {
    latest.next(Duration::from_nanos(host.wall_nanos()).as_secs(), host.random() as u32)
}

fn found(host: &Host, engine: &Engine, copy: &CopyInfo, id: RecoveryId) {
    let last = (copy.progress.term, copy.progress.index);
    consensus::recovery::found(&mut engine.lock(), VoterId(host.random()), id, last);
}

fn edition(copy: &CopyInfo, recovery: RecoveryId) -> Edition {
    Edition { cluster: copy.cluster, recovery, era: copy.progress.era, version: 0 }
}

/// The copies that a stopped node holds, and the addresses that its records lead to.
async fn read_directory(
    host: &Host,
    dir: &Path,
    unreadable: &mut Vec<Refusal>,
) -> (Vec<(CopyInfo, Source)>, Vec<String>) {
    let voter = read_voter(host, &dir.join(VOTER), unreadable).await;
    let file = dir.join(BACKUPS).join(LATEST);
    let backup =
        file.exists().then(|| check_backup(&file).map_err(|error| unreadable.push(error)).ok()).flatten();
    let copies = backup.map(|copy| (copy, Source::File(file))).into_iter();
    let copies: Vec<_> = copies.chain(voter.map(|(id, copy)| (copy, Source::Voter(id)))).collect();
    if !copies.is_empty() {
        return (copies, Vec::new());
    }
    let peers = read_engine(host, &dir.join(RECORDS), async |engine| store::peers(&engine.lock())).await;
    (copies, peers.map_err(|error| unreadable.push(error)).unwrap_or_default())
}

async fn read_voter(host: &Host, path: &Path, unreadable: &mut Vec<Refusal>) -> Option<(u64, CopyInfo)> {
    let now = Timestamp(host.wall_nanos());
    let voter = read_engine(host, path, async |engine| {
        consensus::recovery::settle(engine).await?;
        meta::backup::voter_copy(&engine.lock(), now)
    });
    voter.await.map_err(|error| unreadable.push(error)).unwrap_or_default()
}

async fn read_engine<T: Default>(
    host: &Host,
    path: &Path,
    read: impl AsyncFnOnce(&Engine) -> Result<T, engine::Error>,
) -> Result<T, Refusal> {
    if !has_files(path) {
        return Ok(T::default());
    }
    if Engine::has_earlier_format(host, path).await {
        return Err(Refusal::EarlierFormat(path.into()));
    }
    let engine = open(host, path).await?;
    let value = read(&engine).await;
    engine.close().await.and(value).map_err(in_engine(path))
}

/// Refuses if the service runs, or would if this node were started.
fn check_no_quorum(
    others: &Inspection,
    cluster: Option<ClusterId>,
    own: &[(CopyInfo, Source)],
) -> Result<(), Refusal> {
    if let Some(leader) = others.leader() {
        return Err(Refusal::Leads(leader.into()));
    }
    if others.reports.is_empty() {
        if let Some(refusal) = others.refusals.first() {
            return Err(Refusal::Unheard(refusal.clone()));
        }
        if let Some(((address, &theirs), ours)) = others.foreign.first_key_value().zip(cluster) {
            return Err(Refusal::OtherCluster { what: address.clone(), theirs, ours });
        }
    }
    let own_voter =
        own.iter().find_map(|(copy, it)| if let Source::Voter(id) = it { Some((*id, copy)) } else { None });
    let copies = others.best_voter().map(|(_, copy)| copy).into_iter().chain(own_voter.map(|(_, copy)| copy));
    let latest = others.directory.as_ref().map(|directory| directory.recovery).unwrap_or_default();
    let Some(best) = copies.max_by_key(|copy| copy.progress).filter(|copy| copy.progress.recovery >= latest)
    else {
        return Ok(());
    };
    let is_alive = |id| others.is_running(id) || own_voter.is_some_and(|(own, _)| own == id);
    let (alive, all) = (best.voters.iter().filter(|(id, _)| is_alive(*id)).count(), best.voters.len());
    // A lone voter is what an earlier recovery made, and it may be made again from another copy.
    if alive * 2 > all && all > 1 { Err(Refusal::QuorumLives { alive, all }) } else { Ok(()) }
}

/// The best of this node's copies and of the backups that the storage servers keep. A backup counts only once it has
/// been fetched and checked.
async fn best_copy(
    dir: &Path,
    link: &MetaLink,
    own: &[(CopyInfo, Source)],
    others: &Inspection,
    unreadable: &mut Vec<Refusal>,
) -> Option<(CopyInfo, Source)> {
    let own = own.iter().max_by_key(|(copy, _)| copy.progress);
    let beats =
        |copy: &CopyInfo, other: Option<&CopyInfo>| other.is_none_or(|other| copy.progress > other.progress);
    let best_voter = others.best_voter().map(|(_, copy)| copy);
    let mut backups =
        Vec::from_iter(others.backups().into_iter().map(|(address, copy)| (address, copy.clone())));
    while !backups.is_empty() {
        let (address, copy) = &backups.remove(0);
        if !beats(copy, own.map(|(own, _)| own)) || best_voter.is_some_and(|voter| beats(voter, Some(copy))) {
            break;
        }
        match fetch(link, address, &dir.join(FETCHED)).await {
            Ok(fetched) if backups.first().is_none_or(|(_, next)| !beats(next, Some(&fetched))) => {
                let fetched = (fetched, Source::Server(address.to_string()));
                return [fetched].into_iter().chain(own.cloned()).max_by_key(|(copy, _)| copy.progress);
            }
            // Damage has cut its log short, so it goes back in line.
            Ok(fetched) => backups
                .insert(backups.partition_point(|(_, it)| beats(it, Some(&fetched))), (address, fetched)),
            Err(error) => {
                unreadable.push(Refusal::Backup { path: format!("the backup on {address}").into(), error })
            }
        }
    }
    own.cloned()
}

async fn fetch(link: &MetaLink, address: &str, path: &Path) -> Result<CopyInfo, BackupError> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    let mut pieces = std::pin::pin!(link.fetch_backup(address));
    while let Some(piece) = pieces.next().await {
        file.write_all(&piece.ok_or(io::Error::from(io::ErrorKind::TimedOut))?)?;
    }
    read_through(path)
}

fn check_backup(path: &Path) -> Result<CopyInfo, Refusal> {
    read_through(path).map_err(in_backup(path))
}

fn read_through(path: &Path) -> Result<CopyInfo, BackupError> {
    let (mut reader, copy) = open_backup(path)?;
    while reader.page()?.is_some() {}
    Ok(reader.newest().unwrap_or(copy))
}

fn open_backup(path: &Path) -> Result<(Reader<BufReader<File>>, CopyInfo), BackupError> {
    Reader::open(BufReader::new(File::open(path)?))
}

async fn load_backup(file: &Path, engine: &Engine, engine_path: &Path) -> Result<(), Refusal> {
    load_pages(open_backup(file).map_err(in_backup(file))?, file, engine, engine_path).await.map(drop)
}

/// Loads the tables, and applies the log that follows them. Returns how far that has brought them.
async fn load_pages(
    (mut reader, base): (Reader<impl io::Read>, CopyInfo),
    file: &Path,
    engine: &Engine,
    engine_path: &Path,
) -> Result<CopyInfo, Refusal> {
    while let Some(rows) = reader.page().map_err(in_backup(file))? {
        consensus::recovery::put_rows(engine, &rows).await.map_err(in_engine(engine_path))?;
    }
    let (first, copy) = (base.progress.index + 1, reader.newest().unwrap_or(base));
    let replayed = consensus::recovery::replay(engine, first..=copy.progress.index, meta::apply).await;
    replayed.map(|()| copy).map_err(in_engine(engine_path))
}

async fn open(host: &Host, path: &Path) -> Result<Engine, Refusal> {
    let mut tuning = crate::Tuning::default();
    crate::upgrade::enable(&mut tuning);
    let options = if path.ends_with(RECORDS) { tuning.store.engine } else { tuning.voter.engine };
    Engine::open(host, path, options).await.map_err(in_engine(path))
}

/// Even to read an engine changes its files, so none may be another node's.
fn check_owners(dir: &Path, node: Option<ServerId>, cluster: Option<ClusterId>) -> Result<(), Refusal> {
    for folder in [VOTER, BACKUPS, RECORDS] {
        let (path, owner) = (dir.join(folder), Owner { folder: folder.into(), node, cluster });
        owner.check(&files_in(&path)).map_err(at(&path))?;
    }
    Ok(())
}

/// Whoever opens the folder reports why it cannot be listed.
fn files_in(path: &Path) -> Vec<String> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten().filter(|entry| !entry.path().is_dir());
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect()
}

fn has_files(path: &Path) -> bool {
    files_in(path).iter().any(|name| Owner::from_name(name).is_none())
}

fn at(path: &Path) -> impl FnOnce(io::Error) -> Refusal {
    move |error| Refusal::Disk { path: path.into(), error }
}

fn in_engine(path: &Path) -> impl FnOnce(engine::Error) -> Refusal {
    move |error| Refusal::Engine { path: path.into(), error }
}

fn in_backup(path: &Path) -> impl FnOnce(BackupError) -> Refusal {
    move |error| Refusal::Backup { path: path.into(), error }
}
