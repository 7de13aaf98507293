//! Asks the members of groups, and stops asking those that do not answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use client::{Client, Miss, Result, Servers};
use parking_lot::Mutex;
use protocol::cluster::{FetchGroups, GroupList, ListGroups};
use protocol::store::{Answer, Refusal, Request};
use protocol::wire::Call;
use protocol::{Group, GroupId};
use tokio::time::timeout;

/// Reads queue behind those of clients, so a server that is only busy can take a while.
const PATIENCE: Duration = Duration::from_secs(30);

/// How many groups are fetched at a time.
const PAGE: usize = 256;

pub struct Members {
    servers: Servers,
    groups: Mutex<BTreeMap<GroupId, Group>>,
    silent: Mutex<BTreeSet<String>>,
    /// See [`GroupList::unreported`].
    pub unreported_groups: u32,
}

impl Members {
    pub async fn fetch(client: &Client) -> Result<Self> {
        let GroupList { ids, unreported } = client.meta().call(ListGroups).await?;
        let mut groups = BTreeMap::new();
        for page in ids.chunks(PAGE) {
            for group in client.meta().call(FetchGroups(page.to_vec())).await? {
                // That keeps the links to its members open.
                client.servers().learn(group.clone());
                groups.insert(group.id, group);
            }
        }
        Ok(Self {
            servers: client.servers().clone(),
            groups: groups.into(),
            silent: Mutex::default(),
            unreported_groups: unreported,
        })
    }

    pub fn group_ids(&self) -> Vec<GroupId> {
        self.groups.lock().keys().copied().collect()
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
        self.silent.lock().iter().filter(|address| !address.is_empty()).cloned().collect()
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
        if self.silent.lock().contains(address) {
            return None;
        }
        match timeout(PATIENCE, self.servers.ask_at(group, address, call, Bytes::new())).await {
            Ok(Ok(reply)) => Some(Ok(reply)),
            Ok(Err(Miss::Refused(refusal))) => {
                if let Refusal::Ahead(later) = &refusal {
                    self.learn((**later).clone());
                }
                Some(Err(refusal))
            }
            Ok(Err(_)) | Err(_) => {
                self.silent.lock().insert(address.to_owned());
                None
            }
        }
    }

    fn learn(&self, later: Group) {
        if let Some(group) = self.groups.lock().get_mut(&later.id).filter(|group| group.epoch < later.epoch) {
            self.servers.learn(later.clone());
            *group = later;
        }
    }
}
