//! What a client has cached, and which requests that can answer. When it may be used is decided in [`super`].

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use protocol::allocation::WriterReport;
use protocol::namespace::{
    Access, AclKind, Answer, Body, CacheUpdate, Cookie, Credentials, Entry, HoldId, Inode, Kind, LeasedInode,
    List, ListingPage, MAX_NAME, MAX_PAGE, Place, Refusal, Request, Want,
};
use protocol::size::{Reach, Written};
use protocol::{FileId, Sabotage, sabotaged, wire};

use crate::session::read_cache::CachedFile;

/// A directory forgets its missing names at this many. The leader bounds all else, by the number of leases.
const MISSING_MAX: usize = 256;
/// A directory forgets its entries at this many, and all do at four times that.
const ENTRIES_MAX: usize = 1 << 18;
/// A listing is fetched in pages of this many entries, with their inodes.
const LISTING_PAGE: u32 = 256;
/// A directory's second missing name fetches this many, since it is probably on a search path. It is small, because every
/// change of those inodes must then recall them.
const SEARCH_PAGE: u32 = 64;
/// Fewer entries in a row than this may lack their inodes because those are being changed, and a page would not bring them.
const UNCACHED_RUN_MIN: usize = 32;

#[derive(Default)]
pub(super) struct Entries {
    inodes: BTreeMap<FileId, LeasedInode>,
    /// Only directories that are in `inodes` have one.
    directories: BTreeMap<FileId, Directory>,
    /// The directory and cookie under which each of `inodes` was last seen. It is only a hint.
    places: BTreeMap<FileId, (FileId, Cookie)>,
    /// The closed files among `inodes` that have been read since their leases were granted.
    cached_files: BTreeMap<FileId, Arc<CachedFile>>,
    /// How many entries have been added since they were last counted.
    added: usize,
}

#[derive(Default)]
struct Directory {
    cookies: BTreeMap<Vec<u8>, Cookie>,
    entries: BTreeMap<Cookie, Entry>,
    missing: std::collections::BTreeSet<Vec<u8>>,
    /// Every entry up to here is known.
    listed_to: Cookie,
}

/// The `listed_to` of a directory whose entries are all known.
const END: Cookie = Cookie(u64::MAX);

/// How a request goes to the service.
#[derive(Default)]
pub(super) struct Plan {
    pub wants: Vec<Want>,
    /// The inodes that it is expected to change.
    pub suspended: Vec<FileId>,
}

impl Directory {
    fn set(&mut self, name: Vec<u8>, entry: Option<Entry>) {
        self.cookies.remove(&name).and_then(|cookie| self.entries.remove(&cookie));
        self.missing.remove(&name);
        let Some(entry) = entry else {
            if self.missing.len() >= MISSING_MAX {
                self.missing.clear();
            }
            return self.missing.extend((self.listed_to < END).then_some(name));
        };
        self.cookies.insert(name, entry.cookie);
        // A rename passes its cookie on to the new name.
        self.entries.insert(entry.cookie, entry).and_then(|former| self.cookies.remove(&former.name));
    }

    /// None if it is not known whether the name exists.
    fn find(&self, name: &[u8]) -> Option<Option<FileId>> {
        let is_valid =
            (1..=MAX_NAME).contains(&name.len()) && !name.iter().any(|byte| matches!(byte, b'/' | 0));
        match self.cookies.get(name) {
            Some(cookie) => Some(Some(self.entries[cookie].id)),
            None => (self.listed_to == END && is_valid || self.missing.contains(name)).then_some(None),
        }
    }

    fn list(&self, &List { after, limit, .. }: &List) -> Option<Vec<&Entry>> {
        let known = (after < self.listed_to)
            .then(|| self.entries.range((Excluded(after), Included(self.listed_to))))?;
        let page = Vec::from_iter(known.map(|(_, entry)| entry).take(limit.clamp(1, MAX_PAGE) as usize));
        (!page.is_empty() || self.listed_to == END).then_some(page)
    }
}

impl Entries {
    pub fn remove(&mut self, id: FileId) {
        self.inodes.remove(&id);
        self.directories.remove(&id);
        self.places.remove(&id);
        if !sabotaged(Sabotage::CachedBytesOverRecall) {
            self.forget_cached_file(id);
        }
    }

    /// None unless the file is closed. `add` is given its size, if it has no place in the read cache yet.
    pub fn cached_file(
        &mut self,
        id: FileId,
        add: impl FnOnce(Reach) -> Arc<CachedFile>,
    ) -> Option<Arc<CachedFile>> {
        let Body::File(contents) = &self.inode(id)?.body else { return None };
        let size = contents.closed?.reach;
        Some(self.cached_files.entry(id).or_insert_with(|| add(size)).clone())
    }

    pub fn forget_cached_file(&mut self, id: FileId) {
        self.cached_files.remove(&id);
    }

    pub fn inode(&self, id: FileId) -> Option<&Inode> {
        Some(&self.inodes.get(&id)?.inode)
    }

    /// None if the name is missing, or not known.
    pub fn id_at(&self, place: &Place) -> Option<FileId> {
        self.inodes.get(&place.parent).and(self.directories.get(&place.parent))?.find(&place.name)?
    }

    pub fn set_atime(&mut self, id: FileId, atime: protocol::namespace::Time) {
        self.inodes.entry(id).and_modify(|leased| leased.inode.attributes.atime = atime);
    }

    /// See [`LeasedInode::only_writer`].
    pub fn only_writer(&self, id: FileId) -> Option<(HoldId, Written)> {
        self.inodes.get(&id)?.only_writer
    }

    /// Does what the service will do with this report.
    pub fn end_writer(&mut self, id: FileId, writer: HoldId, report: Option<&WriterReport>) {
        let Some(leased) = self.inodes.get_mut(&id) else { return };
        match (leased.only_writer.take(), report, &mut leased.inode.body) {
            (Some((only, earlier)), Some(report), Body::File(contents)) if only == writer => {
                let written = earlier.merge(report.written);
                contents.allocation = contents.allocation.after_report(report, Some(written.reach));
                (contents.closed, contents.is_at_rest) = (Some(written), true);
            }
            _ => self.remove(id),
        }
    }

    pub fn closed_files_after(&self, id: FileId) -> impl Iterator<Item = FileId> {
        let rest = self.places.get(&id).and_then(|(parent, cookie)| {
            Some(self.directories.get(parent)?.entries.range((Excluded(cookie), Unbounded)))
        });
        let next = rest.into_iter().flatten().take(LISTING_PAGE as usize).map(|(_, entry)| entry.id);
        next.filter(|&id| self.inode(id).is_some_and(is_closed_file))
    }

    pub fn fill(&mut self, CacheUpdate { inodes, names, pages, .. }: CacheUpdate) {
        if self.added >= ENTRIES_MAX {
            self.make_room();
        }
        self.inodes.extend(inodes.into_iter().map(|leased| (leased.inode.attributes.id, leased)));
        let named = names.iter().filter_map(|(place, entry)| Some((place.parent, entry.as_ref()?)));
        let listed = pages.iter().flat_map(|page| page.entries.iter().map(|entry| (page.directory, entry)));
        let cached = named.chain(listed).filter(|(_, entry)| self.inodes.contains_key(&entry.id));
        self.places.extend(cached.map(|(parent, entry)| (entry.id, (parent, entry.cookie))));
        for (Place { parent, name }, entry) in names {
            self.added += 1;
            self.directories.entry(parent).or_default().set(name, entry);
        }
        for ListingPage { directory, after, entries, is_last } in pages {
            self.added += entries.len();
            let directory = self.directories.entry(directory).or_default();
            if after <= directory.listed_to {
                let end = entries.last().filter(|_| !is_last).map_or(END, |last| last.cookie);
                directory.listed_to = end.max(directory.listed_to);
            }
            entries.into_iter().for_each(|entry| directory.set(entry.name.clone(), Some(entry)));
        }
    }

    fn make_room(&mut self) {
        let (mut kept, size) = (0, |directory: &Directory| directory.entries.len() + directory.missing.len());
        self.directories.retain(|_, directory| size(directory) < ENTRIES_MAX);
        self.directories.retain(|_, directory| {
            kept += size(directory);
            kept < 4 * ENTRIES_MAX
        });
        self.added = 0;
    }

    /// The service's reply to a request, if it follows from inodes that are `usable`.
    pub fn answer(
        &self,
        caller: &Credentials,
        request: &Request,
        usable: impl Fn(FileId) -> bool,
    ) -> Option<Bytes> {
        let inode = |id| self.inodes.get(&id).filter(|_| usable(id));
        let directory = |id| inode(id).and(self.directories.get(&id));
        let without_xattrs = |id| inode(id).filter(|leased| !leased.has_xattrs);
        let refuse = |refusal| wire::encode(&Answer::<()>::Err(refusal));
        Some(match request {
            Request::Describe(call) => wire::encode(&Answer::Ok(&inode(call.0)?.inode)),
            Request::Find(call) => match directory(call.0.parent)?.find(&call.0.name)? {
                Some(id) => wire::encode(&Answer::Ok(&inode(id)?.inode)),
                None => refuse(Refusal::NotFound),
            },
            Request::FindLeased(call) => match directory(call.0.parent)?.find(&call.0.name)? {
                Some(id) => wire::encode(&Answer::Ok(
                    &inode(id).filter(|it| it.inode.attributes.kind != Kind::Directory)?.inode,
                )),
                None => refuse(Refusal::NotFound),
            },
            Request::List(call) => wire::encode(&Answer::Ok(directory(call.directory)?.list(call)?)),
            Request::ReadLink(call) => wire::encode(&Answer::Ok(inode(call.0)?.target.as_ref()?)),
            Request::ListXattrs(call) => wire::encode(&Answer::Ok(AclKind::xattr_names(
                without_xattrs(call.0)?.inode.attributes.flags,
            ))),
            Request::GetXattr(call) => {
                let allowed = caller.may_use_xattr(
                    &without_xattrs(call.id)?.inode.protection(),
                    &call.name,
                    Access::READ,
                );
                refuse(allowed.err().unwrap_or(Refusal::NoXattr))
            }
            _ => return None,
        })
    }

    /// None if the request has nothing to do with the cache. A change that is missing here is still safe, because it is
    /// recalled like another client's.
    pub fn plan(&self, request: &Request) -> Option<Plan> {
        let read = |wants| Plan { wants, suspended: Vec::new() };
        let find = |place: &Place| {
            let is_searched = |it: &Directory| !it.missing.is_empty() && it.listed_to == Cookie::START;
            let page = Want::Page(List { directory: place.parent, after: Cookie::START, limit: SEARCH_PAGE });
            let page = self.directories.get(&place.parent).is_some_and(is_searched).then_some(page);
            let page = page.or_else(|| self.page_ahead_of(place).map(Want::Page));
            read([Want::Name(place.clone())].into_iter().chain(page).collect())
        };
        Some(match request {
            Request::Describe(call) => read(vec![Want::Inode(call.0)]),
            Request::ReadLink(call) => read(vec![Want::Inode(call.0)]),
            Request::ListXattrs(call) => read(vec![Want::Inode(call.0)]),
            Request::GetXattr(call) => read(vec![Want::Inode(call.id)]),
            // Its reply brings the new atimes.
            Request::NoteReads(_) => read(Vec::new()),
            Request::Find(call) => find(&call.0),
            Request::FindLeased(call) => find(&call.0),
            Request::List(call) => {
                read(vec![Want::Page(List { limit: LISTING_PAGE.max(call.limit), ..*call })])
            }
            Request::Make(call) => self.change(&[&call.place], None),
            Request::MakeLeased(call) => self.change(&[&call.0.place], None),
            Request::Create(call) => self.change(&[&call.place], None),
            Request::AddLink(call) => self.change(&[&call.link.place], Some(call.link.id)),
            Request::Unlink(call) => self.change(&[&call.0], None),
            Request::RemoveDirectory(call) => self.change(&[&call.0], None),
            Request::Move(call) => self.change(&[&call.rename.from, &call.rename.to], None),
            Request::SetAttributes(call) => self.change(&[], Some(call.id)),
            Request::SetUnderLock(call) => self.change(&[], Some(call.change.id)),
            Request::SetStriping(call) => self.change(&[], Some(call.directory)),
            Request::SetImmutable(call) => self.change(&[], Some(call.id)),
            Request::SetXattr(call) => self.change(&[], Some(call.id)),
            Request::RemoveXattr(call) => self.change(&[], Some(call.id)),
            Request::SetAcl(call) => self.change(&[], Some(call.id)),
            Request::BeginWriting(call) => self.change(&[], Some(call.file)),
            Request::Open(call) if call.truncate || call.intent.is_writer => self.change(&[], Some(call.id)),
            _ => return None,
        })
    }

    /// The page that follows a name, if a program seems to be going through a listing whose inodes are no longer cached.
    ///
    /// For example, `find` reads 100,000 names before it looks at any, and the leases on the first have been recalled by then.
    fn page_ahead_of(&self, place: &Place) -> Option<List> {
        let directory = self.directories.get(&place.parent)?;
        let cookie = *directory.cookies.get(&place.name).filter(|&&cookie| cookie < directory.listed_to)?;
        let is_cached = |(_, entry): (_, &Entry)| self.inodes.contains_key(&entry.id);
        let previous = directory.entries.range(..cookie).next_back().filter(|it| *it.0 > Cookie::DOT_DOT)?;
        let uncached = directory.entries.range(cookie..).take(UNCACHED_RUN_MIN).filter(|&it| !is_cached(it));
        let page = List { directory: place.parent, after: cookie, limit: LISTING_PAGE };
        (is_cached(previous) && uncached.count() == UNCACHED_RUN_MIN).then_some(page)
    }

    fn change(&self, places: &[&Place], inode: Option<FileId>) -> Plan {
        let children =
            places.iter().filter_map(|place| self.directories.get(&place.parent)?.find(&place.name)?);
        // A directory that moves gets a new "..", which no reply would correct in its listing. So that one is recalled.
        let is_move = places.iter().any(|place| place.parent != places[0].parent);
        let children = children.filter(|child| !(is_move && self.directories.contains_key(child)));
        Plan {
            wants: places
                .iter()
                .map(|&place| Want::Name(place.clone()))
                .chain(inode.map(Want::Inode))
                .collect(),
            suspended: places.iter().map(|place| place.parent).chain(children).chain(inode).collect(),
        }
    }
}

pub(super) fn is_closed_file(inode: &Inode) -> bool {
    matches!(&inode.body, Body::File(it) if it.closed.is_some() && !it.buffered)
}
