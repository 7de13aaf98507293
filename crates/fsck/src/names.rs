//! Walks the tree and then its trash, and hands out its regular files a batch at a time.

use std::collections::BTreeMap;

use client::namespace::{Cookie, Entry, Place, ROOT, Refusal};
use client::{Client, Error, Result};
use futures::{StreamExt, stream};
use layout::Layout;
use protocol::namespace::trash::{FindTrash, ListTrash};
use protocol::namespace::{Body, Contents, Describe, Find, Inode, Kind, Time};
use protocol::{FileId, Generation};

use crate::Problem;
use crate::escape::escape;

const PAGE: u32 = 1024;
const LOOKUPS_AT_ONCE: usize = 64;

/// Some of the regular files at or under a path.
#[derive(Default)]
pub struct Batch {
    pub files: BTreeMap<FileId, Named>,
    /// Each name of those files, with its path.
    pub names: Vec<(FileId, Place, String)>,
    /// The names that lead nowhere.
    pub dangling: Vec<Problem>,
}

pub struct Named {
    /// One of its names.
    pub path: String,
    pub layout: Layout,
    /// That of its last complete truncate.
    pub generation: Generation,
    /// Whether it has other names, and so may be in other batches too.
    pub has_links: bool,
    pub is_trashed: bool,
    /// When its inode last changed. In the trash, that is when it was deleted.
    pub ctime: Time,
}

pub struct Walk<'a> {
    client: &'a Client,
    /// Whether it began at the root.
    pub is_whole: bool,
    /// What it has yet to read, each with its directory's path.
    pages: Vec<(Page, String)>,
    batch: Batch,
}

enum Page {
    /// A directory's names after this one.
    Names(FileId, Cookie),
    /// The directories that have something in the trash.
    TrashPlaces(FindTrash),
    /// What one of those has there, or a directory that is in the trash itself.
    Trash(ListTrash),
}

impl<'a> Walk<'a> {
    pub async fn begin(client: &'a Client, id: FileId, path: &[u8]) -> Result<Self> {
        let top = describe(client, id).await?.ok_or(Refusal::NotFound)?;
        let path = format!("/{}", escape(path).trim_matches('/'));
        let mut walk = Self { client, is_whole: id == ROOT, pages: Vec::new(), batch: Batch::default() };
        if top.attributes.kind == Kind::Directory {
            // This is read last, so a file that is deleted during the walk is still found.
            walk.pages.push((Page::TrashPlaces(FindTrash { top: id, from: 0 }), path.clone()));
        }
        walk.add(top, path, None);
        Ok(walk)
    }

    /// Walks only the trash, of the whole file system.
    pub fn of_trash(client: &'a Client) -> Self {
        let pages = vec![(Page::TrashPlaces(FindTrash { top: ROOT, from: 0 }), "/".into())];
        Self { client, is_whole: false, pages, batch: Batch::default() }
    }

    pub async fn next(&mut self) -> Result<Option<Batch>> {
        while self.batch.files.len() < PAGE as usize
            && let Some((page, path)) = self.pages.pop()
        {
            match page {
                Page::Names(directory, after) => self.read_names(directory, after, &path).await?,
                Page::TrashPlaces(call) => self.read_trash_places(call, &path).await?,
                Page::Trash(call) => self.read_trash(call, &path).await?,
            }
        }
        Ok(Some(std::mem::take(&mut self.batch)).filter(|it| !it.files.is_empty() || !it.dangling.is_empty()))
    }

    /// Adds to the next batch whatever has this name now.
    pub async fn revisit(&mut self, place: &Place, path: &str) -> Result<()> {
        let found = self.client.meta().call(Find(place.clone())).await?;
        if let Some(inode) = unless_gone(found.map_err(Error::from))? {
            self.add(inode, path.into(), Some(place.clone()));
        }
        Ok(())
    }

    async fn read_names(&mut self, directory: FileId, after: Cookie, path: &str) -> Result<()> {
        let client = self.client;
        let entries = unless_gone(client.readdir(directory, after, PAGE).await)?.unwrap_or_default();
        self.pages.extend(entries.last().map(|last| (Page::Names(directory, last.cookie), path.into())));

        let children = entries.iter().filter(|entry| !matches!(&entry.name[..], b"." | b".."));
        let inspections = stream::iter(children)
            .map(|entry| async move { (entry, inspect(client, directory, entry).await) });
        let mut inspections = inspections.buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((entry, inspected)) = inspections.next().await {
            let path = join(path, &entry.name);
            match inspected? {
                Inspected::Inode(inode) => {
                    self.add(*inode, path, Some(Place { parent: directory, name: entry.name.clone() }))
                }
                Inspected::Dangling => self.batch.dangling.push(Problem::Dangling { path }),
                Inspected::Deleted => {}
            }
        }
        Ok(())
    }

    async fn read_trash_places(&mut self, call: FindTrash, path: &str) -> Result<()> {
        let places = self.client.meta().call(call.clone()).await??;
        self.pages
            .extend(places.next.map(|from| (Page::TrashPlaces(FindTrash { from, ..call }), path.into())));
        for (directory, below) in places.directories {
            let path = below.map_or_else(|| format!("directory {directory}"), |below| join(path, &below));
            self.pages
                .push((Page::Trash(ListTrash { top: call.top, directory, ..ListTrash::default() }), path));
        }
        Ok(())
    }

    async fn read_trash(&mut self, call: ListTrash, path: &str) -> Result<()> {
        let (client, top) = (self.client, call.top);
        let page = client.meta().call(call.clone()).await??;
        self.pages.extend(page.next.map(|from| (Page::Trash(ListTrash { from, ..call }), path.into())));

        let lookups =
            stream::iter(page.entries).map(async |entry| (describe(client, entry.inode).await, entry));
        let mut lookups = lookups.buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((inode, entry)) = lookups.next().await {
            let path = join(path, &entry.name);
            match inode? {
                _ if entry.kind == Kind::Directory => {
                    let call = ListTrash { top, directory: entry.inode, ..ListTrash::default() };
                    self.pages.push((Page::Trash(call), path));
                }
                Some(inode) => self.add(inode, format!("{path} (version {} in the trash)", entry.id.0), None),
                None => {}
            }
        }
        Ok(())
    }

    fn add(&mut self, Inode { attributes, body, .. }: Inode, path: String, place: Option<Place>) {
        match body {
            Body::File(Contents { layout, generation, .. }) => {
                self.batch.names.extend(place.map(|place| (attributes.id, place, path.clone())));
                let (has_links, is_trashed) = (attributes.links > 1, attributes.is_trashed());
                let named =
                    Named { path, layout, generation, has_links, is_trashed, ctime: attributes.ctime };
                self.batch.files.insert(attributes.id, named);
            }
            Body::Directory(_) => self.pages.push((Page::Names(attributes.id, Cookie::START), path)),
            Body::Other => {}
        }
    }
}

fn join(directory: &str, name: &[u8]) -> String {
    format!("{}/{}", directory.trim_end_matches('/'), escape(name))
}

/// `None` if the inode does not exist. It takes no lease, because nothing is asked twice.
pub async fn describe(client: &Client, id: FileId) -> Result<Option<Inode>> {
    unless_gone(client.meta().call(Describe(id)).await?.map_err(Error::from))
}

enum Inspected {
    Inode(Box<Inode>),
    Dangling,
    /// Just now.
    Deleted,
}

async fn inspect(client: &Client, directory: FileId, entry: &Entry) -> Result<Inspected> {
    Ok(match describe(client, entry.id).await? {
        Some(inode) => Inspected::Inode(Box::new(inode)),
        None => {
            let again = client.readdir(directory, Cookie(entry.cookie.0 - 1), 1).await;
            let listed =
                unless_gone(again)?.is_some_and(|entries| entries.iter().any(|same| same.id == entry.id));
            if listed { Inspected::Dangling } else { Inspected::Deleted }
        }
    })
}

/// `None` if the inode does not exist.
fn unless_gone<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Refused(Refusal::NotFound)) => Ok(None),
        other => other.map(Some),
    }
}
