//! Sharing the work of finding a file's size.
//!
//! A *survey* asks all the groups that a file has reached. Callers in one process share them. In a large cluster so do the nodes
//! of a job, through two *proxies* in the file's first group: otherwise each node's open would be a connection
//! and a message to every server. A caller gets only a survey that began after it asked, so sizes stay exact.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use host::Host;
use layout::GroupId;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::size::{Outline, Reach};
use protocol::store::Survey;
use tokio::sync::watch;
use tokio::time::timeout;
use transport::ClusterKey;

use crate::claims_met::{ClaimsMet, LiveClaims};
use crate::{Error, Options, Result, Servers};
use link::MetaLink;
use link::deadline::timeout_awake;

/// So that one which is slow or dead costs nothing.
const PROXIES: usize = 2;
/// How long a proxy tries, and the longest that a client waits for one before it asks the groups itself.
const PATIENCE: Duration = Duration::from_secs(5);

/// An outline, and how far open claims take the size beyond it: see [`Servers::survey_past_claims`].
type Sizing = (Outline, Option<Reach>);

/// The surveys of one file, one at a time.
#[derive(Default)]
pub(crate) struct Surveys<T = Sizing> {
    begun: AtomicU64,
    turn: tokio::sync::Mutex<()>,
    /// The last one's number and result. All who wait for it hear at once, and not as the turn passes down the line.
    last: watch::Sender<(u64, T)>,
}

impl<T: Copy> Surveys<T> {
    /// Runs `survey`, unless another begins and ends while this caller waits for its turn.
    pub(crate) async fn share(&self, survey: impl Future<Output = Result<T>>) -> Result<T> {
        let too_early = self.begun.load(SeqCst);
        let mut last = self.last.subscribe();
        let _turn = tokio::select! {
            biased;
            Ok(outline) = last.wait_for(|last| last.0 > too_early).map_ok(|last| last.1) => return Ok(outline),
            turn = self.turn.lock() => turn,
        };
        let (number, outline) = (self.begun.fetch_add(1, SeqCst) + 1, survey.await?);
        self.last.send_replace((number, outline));
        Ok(outline)
    }
}

impl Servers {
    /// What a file's groups know of its size. Its first group comes first. `None` if no proxy tells in time.
    pub(crate) async fn outline_by_proxy(&self, file: FileId, groups: &[GroupId]) -> Option<Sizing> {
        // A proxy would not tell this client that a suspicion has ended.
        (!self.suspects_size(groups, file, Default::default())).then_some(())?;
        let roster = self.roster(*groups.first()?).ok()?;
        let ask = |seat| roster.peer(seat).call(Survey { file, groups: groups.to_vec() }, Bytes::new());
        let calls = select_ok(roster.group.code.seats().take(PROXIES).map(|seat| ask(seat).boxed()));
        let patience = PATIENCE.min(self.options().deadline / 4);
        let ((outline, _), _slower) = timeout(patience, calls).await.ok()?.ok()?;
        Some(outline)
    }
}

/// A storage server's part: it makes surveys for clients, over links that carry nothing else.
pub struct Proxy {
    servers: Servers,
    meta: MetaLink,
    /// Those that somebody waits for.
    surveys: Mutex<BTreeMap<Survey, Weak<Surveys>>>,
}

impl Proxy {
    /// Knows no group, and has no connection, until it is first asked.
    pub fn new(host: &Host, key: ClusterKey, meta: MetaLink) -> Self {
        let servers = Servers::new(host, key.into(), Options::default());
        servers.set_directory(meta.clone());
        Self { servers, meta, surveys: Mutex::default() }
    }

    /// What these groups know of the file's size, at some time after this is called.
    pub async fn survey(&self, wanted: Survey) -> Result<Sizing> {
        let Survey { file, groups } = &wanted;
        let survey = async {
            tracing::debug!(rare = Cue::SurveyByAProxy.text(), %file);
            self.servers.fetch_unknown(&self.meta, groups).await?;
            let claims = ClaimsMet::default();
            let ask = || self.servers.outline_under(*file, groups, None, None, &claims);
            let (outline, beyond) =
                self.servers.survey_past_claims((&claims, LiveClaims::AreAskedAbout), ask).await?;
            // The client must then ask the groups itself, and so hear of their suspicion.
            let is_suspect = self.servers.suspects_size(groups, *file, outline.reach.generation);
            if is_suspect { Err(Error::Suspect(outline.reach.end)) } else { Ok((outline, beyond)) }
        };
        timeout_awake(PATIENCE, self.surveys_for(&wanted).share(survey))
            .await
            .unwrap_or(Err(Error::Unavailable))
    }

    fn surveys_for(&self, wanted: &Survey) -> Arc<Surveys> {
        let mut all = self.surveys.lock();
        all.retain(|_, surveys| surveys.strong_count() > 0);
        let known = all.entry(wanted.clone()).or_default();
        let surveys = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&surveys);
        surveys
    }
}
