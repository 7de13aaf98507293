//! The directory that a command is about, and its way to the service: through a mount, or with the key.

use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use client::MetaLink;
use fuse::control::{self, Channel};
use protocol::namespace::{self, Answer, Find, Kind, Place, ROOT};
use protocol::{FileId, wire};

use super::Admin;
use crate::check::ask_in_time;

pub struct Vantage {
    /// The directory's path on this machine. With the key, it is the path from the root of the file system.
    pub path: PathBuf,
    /// Its inode, for requests. A mount puts in its own.
    pub id: FileId,
    /// Whether the user has named something else, which is in this directory.
    pub stands_for_file: bool,
    /// The inode of that.
    pub file: Option<FileId>,
    route: Route,
}

enum Route {
    /// With how long to wait for each answer.
    Mount(Arc<Channel>, Duration),
    Key(MetaLink),
}

impl Vantage {
    /// A path that is in no mount starts at the root of the file system, and needs the key. With no path, it is the
    /// current directory if that is in a mount, unless the user has named a cluster and has its key.
    pub async fn find(admin: &Admin, path: Option<&Path>) -> Result<Self> {
        match (Self::in_mount(path.unwrap_or(".".as_ref()), admin.timeout), admin.link(), path) {
            (Ok(_), Ok(link), None) if admin.access.is_explicit() => Self::by_key(link, "/".as_ref()).await,
            (Ok(vantage), ..) => Ok(vantage),
            (Err(_), link, None) => {
                let link = link.context("give a path inside a mount, or else the cluster and its key")?;
                Self::by_key(link, "/".as_ref()).await
            }
            (Err(error), Ok(link), Some(path)) if path.is_absolute() => Self::by_key(link, path)
                .await
                .with_context(|| format!("{error}; from the file system's root")),
            (Err(error), ..) => Err(error),
        }
    }

    /// The highest directory above this one that the user can get at in the same way.
    pub fn top(self) -> Self {
        let Route::Mount(_, limit) = self.route else { return Self { path: "/".into(), id: ROOT, ..self } };
        let above = self.path.ancestors().skip(1).take_while(|path| self.reaches(path));
        above.map_while(|path| Self::in_mount(path, limit).ok()).last().unwrap_or(self)
    }

    /// Whether a directory above this one is in the same mount.
    pub fn reaches(&self, above: &Path) -> bool {
        let device = |path: &Path| path.metadata().map(|metadata| metadata.dev()).ok();
        matches!(self.route, Route::Key(_)) || device(above) == device(&self.path)
    }

    /// Puts a request to the service.
    pub async fn call<T: Send + 'static, C>(&self, call: C) -> Result<T>
    where
        C: control::Call<Reply = T> + wire::Call<Request = namespace::Request, Reply = Answer<T>>,
    {
        Ok(match &self.route {
            Route::Mount(channel, limit) => {
                let channel = channel.clone();
                ask_in_time(&self.path, *limit, move |_| channel.call(call))?
            }
            Route::Key(link) => link.call(call).await??,
        })
    }

    /// The same for a request that is not about names.
    pub async fn call_service<T: Send + 'static, C>(&self, call: C) -> Result<T>
    where
        C: control::Call<Reply = T> + wire::Call<Request = protocol::meta::ServiceRequest, Reply = T>,
    {
        match &self.route {
            Route::Mount(channel, limit) => {
                let channel = channel.clone();
                ask_in_time(&self.path, *limit, move |_| channel.call(call))
            }
            Route::Key(link) => Ok(link.call(call).await?),
        }
    }

    pub fn is_in_mount(&self) -> bool {
        matches!(self.route, Route::Mount(..))
    }

    /// A path below the directory, as one line of text.
    pub fn show(&self, below: &[u8]) -> String {
        let path = self.path.join(std::ffi::OsStr::from_bytes(below));
        fsck::escape(path.components().as_path().as_os_str().as_bytes())
    }

    fn in_mount(path: &Path, limit: Duration) -> Result<Self> {
        let channel = Arc::new(ask_in_time(path, limit, Channel::open)?);
        Ok(Self {
            path: channel.directory().into(),
            id: ROOT,
            stands_for_file: channel.stands_for_file(),
            file: channel.file(),
            route: Route::Mount(channel, limit),
        })
    }

    /// As in a mount, a file stands for its directory.
    async fn by_key(link: MetaLink, wanted: &Path) -> Result<Self> {
        let (mut path, mut id, mut last) = (PathBuf::from("/"), ROOT, ROOT);
        for name in wanted.iter().skip(1) {
            let found = link.call(Find(Place::new(last, name.as_bytes()))).await??.attributes;
            last = found.id;
            if found.kind == Kind::Directory {
                path.push(name);
                id = found.id;
            }
        }
        Ok(Self {
            path,
            id,
            stands_for_file: last != id,
            file: Some(last).filter(|_| last != id),
            route: Route::Key(link),
        })
    }
}
