//! Both ends of [`Screen`]. The servers take the first look at every chunk, and `fsck` the later ones at the few that need them.

use client::Servers;
use layout::Piece;
use protocol::screening::{Screen, Screened};
use protocol::{FileId, Group};

use crate::Report;
use crate::members::Members;
use crate::records::{self, Object};

/// Checks chunks of one group, on a storage server.
pub struct Screener {
    members: Members,
    known_silent: Vec<String>,
}

impl Screener {
    /// It hardly waits for the `silent` servers.
    pub fn new(servers: &Servers, group: Group, silent: Vec<String>) -> Self {
        Self { members: Members::of(servers, group, &silent), known_silent: silent }
    }

    /// `None` if anything is in doubt. That includes a member which only this server cannot reach.
    pub async fn check(&self, file: FileId, piece: Piece) -> Option<Screened> {
        let (report, undecided) = records::look(&self.members, &Object { file, piece }).await;
        let Report { records, bytes, weakened_records, problems, .. } = report;
        let has_heard_all = self.members.silent().iter().all(|address| self.known_silent.contains(address));
        (problems.is_empty() && undecided.is_empty() && has_heard_all).then_some(Screened {
            records,
            bytes,
            weakened_records,
        })
    }
}

/// Has a member check these chunks of its group. The members take turns.
pub async fn ask(members: &Members, objects: &[Object], turn: usize) -> Vec<Option<Screened>> {
    let (group, silent) = (members.group(objects[0].piece.group), members.silent());
    let addresses = group.members.iter().map(|member| &member.address);
    let answering = Vec::from_iter(addresses.filter(|it| !it.is_empty() && !silent.contains(it)));
    let chunks = objects.iter().map(|object| (object.file, object.piece.clone())).collect();
    let mut screened = match turn.checked_rem(answering.len()) {
        Some(nth) => {
            members
                .ask(&group, answering[nth], Screen { group: group.clone(), chunks, silent })
                .await
                .unwrap_or_default()
                .0
        }
        None => Vec::new(),
    };
    screened.resize(objects.len(), None);
    screened
}
