//! Walks the tree, and notes each regular file's path and layout.

use std::collections::BTreeMap;

use client::namespace::{Cookie, Entry, Kind, Place, ROOT, Refusal};
use client::{Client, Error, Result};
use futures::{StreamExt, stream};
use layout::Layout;
use protocol::namespace::Contents;
use protocol::{FileId, Generation};

use crate::escape::escape;
use crate::{Problem, Report};

const PAGE: u32 = 1024;
const LOOKUPS_AT_ONCE: usize = 32;

/// The regular files at or under a path.
pub struct Tree {
    pub files: BTreeMap<FileId, Named>,
    /// Whether that path is the root.
    pub is_whole: bool,
    /// Each name of those files, with its path.
    pub names: Vec<(FileId, Place, String)>,
}

pub struct Named {
    /// One of its names.
    pub path: String,
    pub layout: Layout,
    /// That of its last complete truncate.
    pub generation: Generation,
}

pub async fn walk(
    client: &Client,
    path: &[u8],
    report: &mut Report,
    mut progress: impl FnMut(usize),
) -> Result<Tree> {
    let top = client.describe(client.resolve(path).await?).await?;
    let path = format!("/{}", escape(path).trim_matches('/'));
    let mut tree = Tree { files: BTreeMap::new(), is_whole: top.id == ROOT, names: Vec::new() };
    if let Some(Contents { layout, generation, .. }) = client.contents(top.id).await? {
        tree.files.insert(top.id, Named { path: path.clone(), layout, generation });
    }

    let mut pages = Vec::from_iter((top.kind == Kind::Directory).then_some((top.id, path, Cookie::START)));
    while let Some((directory, path, after)) = pages.pop() {
        let entries = unless_gone(client.readdir(directory, after, PAGE).await)?.unwrap_or_default();
        pages.extend(entries.last().map(|last| (directory, path.clone(), last.cookie)));

        let children = entries.iter().filter(|entry| !matches!(&entry.name[..], b"." | b".."));
        let inspections = stream::iter(children)
            .map(|entry| async move { (entry, inspect(client, directory, entry).await) });
        let mut inspections = inspections.buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some((entry, inspected)) = inspections.next().await {
            let path = format!("{}/{}", path.trim_end_matches('/'), escape(&entry.name));
            match inspected? {
                Inspected::File(Contents { layout, generation, .. }) => {
                    tree.names.push((
                        entry.id,
                        Place { parent: directory, name: entry.name.clone() },
                        path.clone(),
                    ));
                    tree.files.insert(entry.id, Named { path, layout, generation });
                }
                Inspected::Directory => pages.push((entry.id, path, Cookie::START)),
                Inspected::Dangling => report.problems.push(Problem::Dangling { path }),
                Inspected::Nothing => {}
            }
        }
        progress(tree.files.len());
    }
    report.files = tree.files.len() as u64;
    Ok(tree)
}

enum Inspected {
    File(Contents),
    Directory,
    Dangling,
    /// It has no bytes on the servers, or was deleted just now.
    Nothing,
}

async fn inspect(client: &Client, directory: FileId, entry: &Entry) -> Result<Inspected> {
    Ok(match unless_gone(client.contents(entry.id).await)? {
        Some(Some(contents)) => Inspected::File(contents),
        Some(None) if entry.kind == Kind::Directory => Inspected::Directory,
        Some(None) => Inspected::Nothing,
        None => {
            let again = client.readdir(directory, Cookie(entry.cookie.0 - 1), 1).await;
            let listed =
                unless_gone(again)?.is_some_and(|entries| entries.iter().any(|same| same.id == entry.id));
            if listed { Inspected::Dangling } else { Inspected::Nothing }
        }
    })
}

/// `None` if the inode does not exist.
pub fn unless_gone<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Refused(Refusal::NotFound)) => Ok(None),
        other => other.map(Some),
    }
}
