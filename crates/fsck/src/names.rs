//! Walks the tree, and hands out its regular files a batch at a time.

use std::collections::BTreeMap;

use client::namespace::{Cookie, Entry, Place, ROOT, Refusal};
use client::{Client, Error, Result};
use futures::{StreamExt, stream};
use layout::Layout;
use protocol::namespace::{Body, Contents, Describe, Inode};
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
}

pub struct Walk<'a> {
    client: &'a Client,
    /// Whether it began at the root.
    pub is_whole: bool,
    /// The directories that it has yet to finish, and where to go on in each.
    pages: Vec<(FileId, String, Cookie)>,
    batch: Batch,
}

impl<'a> Walk<'a> {
    pub async fn begin(client: &'a Client, path: &[u8]) -> Result<Self> {
        let top = describe(client, client.resolve(path).await?).await?.ok_or(Refusal::NotFound)?;
        let (id, path) = (top.attributes.id, format!("/{}", escape(path).trim_matches('/')));
        let mut walk = Self { client, is_whole: id == ROOT, pages: Vec::new(), batch: Batch::default() };
        walk.add(top, path, None);
        Ok(walk)
    }

    pub async fn next(&mut self) -> Result<Option<Batch>> {
        let client = self.client;
        while self.batch.files.len() < PAGE as usize
            && let Some((directory, path, after)) = self.pages.pop()
        {
            let entries = unless_gone(client.readdir(directory, after, PAGE).await)?.unwrap_or_default();
            self.pages.extend(entries.last().map(|last| (directory, path.clone(), last.cookie)));

            let children = entries.iter().filter(|entry| !matches!(&entry.name[..], b"." | b".."));
            let inspections = stream::iter(children)
                .map(|entry| async move { (entry, inspect(client, directory, entry).await) });
            let mut inspections = inspections.buffer_unordered(LOOKUPS_AT_ONCE);
            while let Some((entry, inspected)) = inspections.next().await {
                let path = format!("{}/{}", path.trim_end_matches('/'), escape(&entry.name));
                match inspected? {
                    Inspected::Inode(inode) => {
                        self.add(*inode, path, Some(Place { parent: directory, name: entry.name.clone() }))
                    }
                    Inspected::Dangling => self.batch.dangling.push(Problem::Dangling { path }),
                    Inspected::Deleted => {}
                }
            }
        }
        Ok(Some(std::mem::take(&mut self.batch)).filter(|it| !it.files.is_empty() || !it.dangling.is_empty()))
    }

    fn add(&mut self, Inode { attributes, body, .. }: Inode, path: String, place: Option<Place>) {
        match body {
            Body::File(Contents { layout, generation, .. }) => {
                self.batch.names.extend(place.map(|place| (attributes.id, place, path.clone())));
                let named = Named { path, layout, generation, has_links: attributes.links > 1 };
                self.batch.files.insert(attributes.id, named);
            }
            Body::Directory(_) => self.pages.push((attributes.id, path, Cookie::START)),
            Body::Other => {}
        }
    }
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
