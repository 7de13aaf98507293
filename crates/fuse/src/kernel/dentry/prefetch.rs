//! Fetches a directory's attributes and the next name of a system call's path with one request to the service.
//!
//! The kernel walks a path by asking for each directory's attributes, and then for a name in it. At the first
//! of those two requests the mount fetches both, and the rest of the caller's path: the thread's *route*.
//! The path is only a guess at what the kernel will ask. Two rules keep the answers fresh:
//!
//! - A route serves only the call that it was fetched in. A lookup always follows a request for attributes in
//!   the same call, and each such request fetches the route anew.
//! - It never takes back what the kernel has been told since: see [`Told`].

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use client::Client;
use client::namespace::{Attributes, Inode, Place, ROOT, Refusal, Serial, Walked};
use parking_lot::Mutex;
use protocol::FileId;

use crate::caller::last_request::{Caller, Thread};
use crate::caller::syscall::Glance;
use crate::kernel::dentry::invalidation::{Moment, Told};
use crate::volume::{Failure, Result, Volume};

/// No answer is used after this long.
const SAME_CALL: Duration = Duration::from_secs(1);

/// A thread that has been silent for this long is forgotten when room is needed.
const FORGOTTEN: Duration = Duration::from_secs(2);

/// What one thread's system call has fetched.
#[derive(Default)]
pub(crate) struct Route {
    /// None if the mount could not see it.
    call: Option<Glance>,
    /// What each name leads to, if anything.
    steps: Vec<(Place, Option<Inode>, Instant)>,
    /// What a create has made.
    attributes: Vec<(Attributes, Instant)>,
    /// No later than the first fetch.
    fetched: Moment,
    /// When the steps were asked for, by which their leases are judged.
    pub asked: Serial,
}

impl Route {
    /// Takes note of the call that a request for attributes comes from, and drops what is plainly from another.
    pub(crate) fn enter(&mut self, call: Option<Glance>) {
        if call.is_none() || call != self.call {
            self.clear();
        }
        self.call = call;
    }

    pub(crate) fn attributes(&self, id: FileId, told: &Told) -> Option<Attributes> {
        let (known, since) = self.attributes.iter().rfind(|(known, _)| known.id == id)?;
        (since.elapsed() < SAME_CALL && told.allows_attributes(known, self.fetched)).then_some(*known)
    }

    pub(crate) fn remember(&mut self, attributes: Attributes) {
        self.attributes.retain(|(_, since)| since.elapsed() < SAME_CALL);
        self.attributes.push((attributes, Instant::now()));
    }

    /// Starts again, at an inode whose attributes must be fetched. Returns the names that probably come after it.
    pub(crate) fn begin(&mut self, id: FileId, mount_point: &Path, told: &Told) -> Vec<Vec<u8>> {
        let rest = self.steps.iter().skip_while(|(place, ..)| place.parent != id);
        let mut names = Vec::from_iter(rest.map(|(place, ..)| place.name.clone()));
        if let Some(call) = self.call.as_ref().filter(|_| names.is_empty()) {
            names = call.names_below((id == ROOT).then_some(mount_point));
        }
        self.clear();
        self.fetched = told.now();
        names
    }

    /// Fetches an inode's attributes, and with them what these names lead to from there.
    pub(crate) async fn fetch(
        &mut self,
        client: &Client,
        from: FileId,
        names: Vec<Vec<u8>>,
    ) -> client::Result<Attributes> {
        self.asked = client.inode_leases().now();
        let walked = client.walk(from, names.clone()).await?;
        self.learn(names, &walked);
        client.measured(walked.from).await
    }

    pub(crate) fn clear(&mut self) {
        self.steps.clear();
        self.attributes.clear();
    }

    /// Keeps a step for one lookup.
    pub(crate) fn foresee(&mut self, place: Place, found: Option<Inode>) {
        self.steps.push((place, found, Instant::now()));
    }

    fn take(&mut self, place: &Place) -> Option<Option<Inode>> {
        let index = self.steps.iter().position(|(known, ..)| known == place)?;
        let (_, found, since) = self.steps.remove(index);
        (since.elapsed() < SAME_CALL).then_some(found)
    }

    fn is_allowed(&self, place: &Place, step: Option<&Inode>, told: &Told) -> bool {
        let found = step.map(|inode| &inode.attributes);
        told.allows_name(place, found.map(|found| found.id), self.fetched)
            && found.is_none_or(|found| told.allows_attributes(found, self.fetched))
    }

    fn learn(&mut self, names: Vec<Vec<u8>>, walked: &Walked) {
        let mut parent = walked.from.attributes.id;
        for (name, step) in names.into_iter().zip(&walked.steps) {
            let place = Place { parent, name };
            match step {
                Ok(inode) => {
                    parent = inode.attributes.id;
                    self.foresee(place, Some(inode.clone()));
                }
                Err(Refusal::NotFound) => self.foresee(place, None),
                Err(_) => {}
            }
        }
    }
}

/// Each thread's route, between its requests.
pub(crate) struct Routes {
    pub mount_point: PathBuf,
    threads: Mutex<HashMap<Thread, (Route, Instant)>>,
}

impl Routes {
    pub(crate) fn new(mount_point: PathBuf) -> Self {
        Self { mount_point, threads: Mutex::default() }
    }

    /// Lends a thread's route to its request.
    pub(crate) fn of<'a>(&'a self, caller: &'a Caller) -> Lent<'a> {
        let kept = caller.thread.and_then(|thread| self.threads.lock().remove(&thread));
        Lent { routes: self, caller, route: kept.map(|(route, _)| route).unwrap_or_default() }
    }
}

/// A route that goes back to its thread when it is dropped.
pub(crate) struct Lent<'a> {
    routes: &'a Routes,
    caller: &'a Caller,
    pub route: Route,
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        let Some(thread) = self.caller.thread else { return };
        let mut threads = self.routes.threads.lock();
        if threads.len() == threads.capacity() {
            threads.retain(|_, (_, since)| since.elapsed() < FORGOTTEN);
        }
        threads.insert(thread, (std::mem::take(&mut self.route), Instant::now()));
    }
}

impl Volume {
    /// What a name leads to. If the route has not foreseen it, the path is fetched from that name on.
    pub(crate) async fn follow(&self, client: &Client, route: &mut Route, place: &Place) -> Result<Inode> {
        if let Some(step) =
            route.take(place).filter(|step| route.is_allowed(place, step.as_ref(), &self.told))
        {
            return step.ok_or(client::Error::from(Refusal::NotFound).into());
        }
        let rest = route.call.iter().flat_map(|call| call.names_after(&place.name));
        let names: Vec<_> = [place.name.clone()].into_iter().chain(rest).collect();
        route.steps.clear();
        route.asked = client.inode_leases().now();
        let walked = client.walk(place.parent, names.clone()).await?;
        route.learn(names, &walked);
        route.take(place);
        let first = walked.steps.into_iter().next().unwrap_or(Err(Refusal::Invalid));
        first.map_err(|refusal| Failure::from(client::Error::from(refusal)))
    }
}
