//! Asks the members of groups, and for a while stops asking those that do not answer.
//!
//! A server is silent only if it fails a cheap call. A fetch proves nothing by being slow, because it queues behind
//! the jobs' traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use client::{Client, Result, RpcError, Servers};
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::cluster::{FetchGroups, GroupList, ListGroups};
use protocol::store::{Answer, Learn, Refusal, Request};
use protocol::wire::Call;
use protocol::{FileId, Generation, Group, GroupId};
use tokio::time::{Instant, sleep, timeout};

/// How long a call waits before its server is asked whether it lives, and how long the server then has to say so.
const HAIL_AFTER: Duration = Duration::from_secs(10);
const HAIL_TIMEOUT: Duration = Duration::from_secs(20);
/// A silent server is hailed again after this long, and has this long to answer.
const SILENCE: Duration = Duration::from_secs(2);

/// How many groups are fetched at a time.
const PAGE: usize = 256;

pub struct Members {
    servers: Servers,
    groups: Mutex<BTreeMap<GroupId, Group>>,
    /// When each may be hailed again.
    silent: Mutex<BTreeMap<String, Instant>>,
    /// See [`GroupList::unreported`].
    pub unreported_groups: u32,
    /// See [`GroupList::unchecked_era`].
    pub unchecked_era: Option<protocol::history::Era>,
    /// See [`GroupList::checked_era`].
    pub checked_era: protocol::history::Era,
    /// See [`GroupList::is_trash_held`].
    pub is_trash_held: bool,
}

impl Members {
    pub async fn fetch(client: &Client) -> Result<Self> {
        let GroupList { ids, unreported, unchecked_era, checked_era, is_trash_held } =
            client.meta().call(ListGroups).await?;
        let (groups, silent) = Default::default();
        let members = Self {
            servers: client.servers().clone(),
            groups,
            silent,
            unreported_groups: unreported,
            unchecked_era,
            checked_era,
            is_trash_held,
        };
        members.add_unknown(client, &ids).await?;
        Ok(members)
    }

    pub async fn add_unknown(&self, client: &Client, ids: impl IntoIterator<Item = &GroupId>) -> Result<()> {
        let unknown = {
            let groups = self.groups.lock();
            BTreeSet::from_iter(ids.into_iter().copied().filter(|id| !groups.contains_key(id)))
        };
        for page in Vec::from_iter(unknown).chunks(PAGE) {
            for group in client.meta().call(FetchGroups(page.to_vec())).await? {
                // That keeps the links to its members open.
                self.servers.learn(group.clone());
                self.groups.lock().insert(group.id, group);
            }
        }
        Ok(())
    }

    /// Those of one group, as another has found them.
    pub fn of(servers: &Servers, group: Group, silent: &[String]) -> Self {
        let silent = silent.iter().map(|address| (address.clone(), Instant::now() + SILENCE));
        Self {
            servers: servers.clone(),
            groups: BTreeMap::from([(group.id, group)]).into(),
            silent: BTreeMap::from_iter(silent).into(),
            unreported_groups: 0,
            unchecked_era: None,
            checked_era: Default::default(),
            is_trash_held: false,
        }
    }

    pub async fn refresh(&self, client: &Client, groups: &[GroupId]) -> Result<()> {
        for page in groups.chunks(PAGE) {
            client
                .meta()
                .call(FetchGroups(page.to_vec()))
                .await?
                .into_iter()
                .for_each(|group| self.learn(group));
        }
        Ok(())
    }

    /// Waits, and then catches up with these groups' members and with the servers that have come back.
    pub async fn look_again_after(&self, client: &Client, pause: Duration, groups: &[GroupId]) -> Result<()> {
        sleep(pause).await;
        self.refresh(client, groups).await?;
        let group_of =
            |address: &str| self.groups.lock().values().find(|it| it.server_at(address).is_some()).cloned();
        let hail = async |address: String| {
            if let Some(group) = group_of(&address) {
                self.hail(&group, &address, SILENCE).await;
            }
        };
        join_all(self.silent().into_iter().map(hail)).await;
        Ok(())
    }

    pub fn group_ids(&self) -> Vec<GroupId> {
        self.groups.lock().keys().copied().collect()
    }

    /// After a restore, a layout may name a group that has yet to be reported.
    pub fn knows(&self, id: GroupId) -> bool {
        self.groups.lock().contains_key(&id)
    }

    /// Whether a group may have lost a write that changed the size of a file in this generation.
    pub fn suspects(&self, id: GroupId, file: FileId, generation: Generation) -> bool {
        self.groups.lock()[&id].suspicion.as_ref().is_some_and(|it| it.covers_size(file, generation))
    }

    /// Every code that a group has.
    pub fn codes(&self) -> BTreeSet<layout::Code> {
        self.groups.lock().values().map(|group| group.code).collect()
    }

    /// One of [`Self::group_ids`], in the latest epoch that has been heard of.
    pub fn group(&self, id: GroupId) -> Group {
        self.groups.lock()[&id].clone()
    }

    pub fn silent(&self) -> Vec<String> {
        self.silent.lock().keys().filter(|address| !address.is_empty()).cloned().collect()
    }

    /// `None` if the member or former does not answer, or refuses.
    pub async fn ask<C>(&self, group: &Group, address: &str, call: C) -> Option<(C::Reply, Bytes)>
    where
        C: Call<Request = Request> + Clone,
    {
        self.try_ask(group, address, call).await?.ok()
    }

    /// `None` if the member or former does not answer.
    pub async fn try_ask<C>(&self, group: &Group, address: &str, call: C) -> Option<Answer<(C::Reply, Bytes)>>
    where
        C: Call<Request = Request> + Clone,
    {
        if self.is_silent(group, address).await {
            return None;
        }
        let falls_silent = async {
            loop {
                sleep(HAIL_AFTER).await;
                if !self.hail(group, address, HAIL_TIMEOUT).await {
                    return;
                }
            }
        };
        let answer = tokio::select! {
            biased;
            reply = self.servers.ask_at(group, address, call, Bytes::new()) => self.answer_in(reply),
            () = falls_silent => None,
        };
        self.note(address, answer.is_some());
        answer
    }

    /// Only one caller at a time finds out whether a silent server is back. The others do not wait for it.
    async fn is_silent(&self, group: &Group, address: &str) -> bool {
        match self.silent.lock().get_mut(address) {
            None => return false,
            Some(until) if Instant::now() < *until => return true,
            Some(until) => *until = Instant::now() + SILENCE,
        }
        !self.hail(group, address, SILENCE).await
    }

    /// Whether a server serves. One whose disk hangs refuses this, and would never answer a fetch.
    async fn hail(&self, group: &Group, address: &str, patience: Duration) -> bool {
        let reply =
            timeout(patience, self.servers.ask_at(group, address, Learn(group.clone()), Bytes::new())).await;
        let serves = matches!(
            reply.ok().and_then(|reply| self.answer_in(reply)),
            Some(Ok(_) | Err(Refusal::Ahead(_)))
        );
        self.note(address, serves);
        serves
    }

    fn note(&self, address: &str, answered: bool) {
        let mut silent = self.silent.lock();
        if answered {
            silent.remove(address);
        } else {
            silent.insert(address.to_owned(), Instant::now() + SILENCE);
        }
    }

    fn answer_in<T>(&self, reply: std::result::Result<T, RpcError>) -> Option<Answer<T>> {
        match reply {
            Ok(reply) => Some(Ok(reply)),
            Err(RpcError::Refused(refusal)) => {
                if let Refusal::Ahead(later) = &refusal {
                    self.learn((**later).clone());
                }
                Some(Err(refusal))
            }
            Err(_) => None,
        }
    }

    fn learn(&self, later: Group) {
        if let Some(group) = self.groups.lock().get_mut(&later.id).filter(|group| group.epoch < later.epoch) {
            self.servers.learn(later.clone());
            *group = later;
        }
    }
}
