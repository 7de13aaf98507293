//! The asking side of a format. It names the new cluster itself, so it can tell its own work, which it
//! follows from leader to leader, from a file system that was there before, which it leaves alone.

use std::time::Duration;

use layout::Code;
use protocol::cluster::WantSpareSeats;
use protocol::meta::{ClusterId, Format, FormatError, FormatProgress, Formatted, Question, Verdict, Waiting};
use protocol::wire;
use tokio::time::{sleep, timeout};
use transport::Link;

use super::{MetaError, MetaLink};

/// The pause between two questions.
const POLL: Duration = Duration::from_millis(100);
/// How long a node has to answer one.
const PATIENCE: Duration = Duration::from_secs(4);

impl MetaLink {
    /// Waits, for as long as it takes, for a blank metadata node and `servers` storage servers, and creates a
    /// file system on them.
    pub async fn format(
        &self,
        servers: u32,
        code: Option<Code>,
        progress: impl FnMut(&Waiting),
    ) -> Result<Formatted, MetaError> {
        self.format_with(servers, code, WantSpareSeats::by_default(code), progress).await
    }

    /// The same, with or without spare seats.
    pub async fn format_with(
        &self,
        servers: u32,
        code: Option<Code>,
        spare_seats: WantSpareSeats,
        mut progress: impl FnMut(&Waiting),
    ) -> Result<Formatted, MetaError> {
        let format = Format { cluster: ClusterId(self.shared.host.random()), servers, code };
        progress(&Waiting::MetadataNode);
        loop {
            let link = self.find_founder(format.cluster).await?;
            while let Some(state) = self.poll_format(&link, Question::Format(format, spare_seats)).await {
                let Some(waiting) = state? else {
                    let voters = self.shared.directory.borrow().clone().map(|directory| directory.voters);
                    return Ok(Formatted { cluster: format.cluster, voters: voters.unwrap_or_default() });
                };
                progress(&waiting);
                sleep(POLL).await;
            }
            sleep(POLL).await;
        }
    }

    async fn poll_format(&self, link: &Link, question: Question) -> Option<FormatProgress> {
        match timeout(PATIENCE, self.shared.ask(link, question)).await {
            Ok(Ok((Verdict::Leading | Verdict::Answered, reply))) => wire::decode(&reply).ok(),
            _ => None,
        }
    }

    /// The metadata node that will form `cluster`, or its leader if it has been formed.
    async fn find_founder(&self, cluster: ClusterId) -> Result<Link, MetaError> {
        let shared = &self.shared;
        let search = shared.canvass(|address, link, findings| {
            if let Some(other) = shared.cluster_heard_of().filter(|&other| other != cluster) {
                return Some(Err(FormatError::Belongs { address: address.into(), cluster: other }.into()));
            }
            match findings.get(address)? {
                Ok(Verdict::Leading) => Some(Ok(link.clone())),
                Ok(Verdict::Blank { founder }) if founder.as_deref() == Some(address) => {
                    let places = shared.places();
                    let unformed = shared.cluster_heard_of().is_none();
                    (unformed && places.iter().all(|place| findings.contains_key(place)))
                        .then(|| Ok(link.clone()))
                }
                _ => {
                    shared.diagnose(findings).filter(|error| matches!(error, MetaError::Refused(_))).map(Err)
                }
            }
        });
        search.await
    }
}
