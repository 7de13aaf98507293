//! Answers the metadata port. The leader serves requests, and every other node says where to look.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use consensus::{Replica, VoterId};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use protocol::cluster::WantSpareSeats;
use protocol::history::Stamp;
use protocol::meta::{
    Answer, Ask, Directory, Format, FormatError, FormatProgress, Greeting, MIN_DOMAINS, NodeReport, Question,
    Request, RequestId, ServiceRequest, Verdict, Voter, Waiting,
};
use protocol::{ClientId, wire};
use tokio::sync::Notify;
use tokio::time::timeout;
use transport::{Caller, Handler, Message, Progress};

use crate::NotLeader;
use crate::backup::{self, Shelf};
use crate::bootstrap::format;
use crate::bootstrap::lobby::Lobby;
use crate::context::Context;
use crate::leader_services::LeaderServices;
use crate::rollback::history;
use crate::voters::Recruit;

/// The largest request. With its envelope it must fit in one of Raft's messages.
const MAX_REQUEST: usize = 2 << 20;
/// How long a founder waits to lead its new cluster before it says that it is still at work.
const FOUNDING: Duration = Duration::from_secs(2);
/// A request that has taken this long is parked, if it can be, so that it holds none of the port's room.
const PARK_AFTER: Duration = Duration::from_millis(100);
/// Any request of up to this size can be parked. That covers all that name a file and its caller's groups.
const PARKABLE_BYTES_MAX: usize = 8 << 10;

pub(crate) struct RpcHandler {
    pub context: Arc<Context>,
    pub replica: Replica,
    pub lobby: Mutex<Lobby>,
    /// The services, while this node leads.
    pub office: Mutex<Option<Arc<LeaderServices>>>,
    /// Raised when a format has begun here.
    pub chartered: Notify,
    pub shelf: Shelf,
}

type Reply = (Verdict, Bytes);

impl Handler for RpcHandler {
    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        let started = self.start(caller, request);
        Box::pin(async move { started.await.reply().await })
    }

    fn start(self: Arc<Self>, _: &Arc<Caller>, request: Message) -> BoxFuture<'static, Progress> {
        Box::pin(async move {
            let ask = decode(&request.head);
            let can_park =
                request.head.len() <= PARKABLE_BYTES_MAX || ask.as_ref().is_ok_and(waits_for_others);
            drop(request);
            let mut reply = Box::pin(async move { Message::new(wire::encode(&self.answer(ask).await)) });
            if !can_park {
                return Progress::Replied(reply.await);
            }
            timeout(PARK_AFTER, &mut reply).await.map_or_else(|_| Progress::Parked(reply), Progress::Replied)
        })
    }
}

fn decode(request: &[u8]) -> Result<Ask, String> {
    if request.len() > MAX_REQUEST {
        return Err(format!("a request may have at most {MAX_REQUEST} bytes"));
    }
    wire::decode(request).map_err(|error| error.to_string())
}

/// Whether this is one of the large requests that can wait for another client, or for the storage servers.
/// A client's limits on locks and open files bound what they hold.
fn waits_for_others(ask: &Ask) -> bool {
    use protocol::namespace::Request::{AwaitDoubts, AwaitNotices, Declare, Fence, RenewLease};
    matches!(
        ask.question,
        Question::Call(
            _,
            Request::Namespace(
                _,
                RenewLease(_) | Declare(_) | Fence(_) | AwaitNotices(_) | AwaitDoubts(_),
                _
            )
        )
    )
}

fn is_part_of_an_open(request: &Request) -> bool {
    use protocol::namespace::Request::{Cached, Create, Describe, Find, FindLeased, Open};
    matches!(
        request,
        Request::Namespace(_, Find(_) | FindLeased(_) | Cached(_) | Describe(_) | Create(_) | Open(_), _)
    )
}

impl RpcHandler {
    /// Notes that a node of some cluster is about.
    pub fn met_member(&self, address: &str, directory: Directory) {
        self.lobby.lock().met_member(address, directory.cluster);
        // An old copy of a lone voter may have begun an era, and so have a directory that outranks this one.
        if self.context.directory().is_some_and(|own| own.cluster == directory.cluster) {
            self.replica.supersede(&directory);
        }
        self.context.link.hear_of(directory);
    }

    async fn answer(&self, ask: Result<Ask, String>) -> Answer {
        let now = || self.context.clock.now(&self.context.host);
        let refusal =
            |verdict| Answer { directory: None, stamp: None, time: now(), verdict, reply: Bytes::new() };
        let Ask { knows, seen, question } = match ask {
            Ok(ask) => ask,
            Err(reason) => return refusal(Verdict::Rejected(reason)),
        };
        let directory = self.context.link.directory();
        let own = directory.borrow().as_ref().map(|own| own.cluster);
        if let Some(own) = own.filter(|&own| knows.is_some_and(|theirs| theirs.cluster != own)) {
            return refusal(Verdict::Foreign(own));
        }
        // Nodes on different sides of a `stripeline recover` do nothing for each other until the one behind has heard of it.
        let recovery = directory.borrow().as_ref().map(|own| own.recovery);
        let order = knows.zip(recovery).map_or(Ordering::Equal, |(theirs, own)| theirs.recovery.cmp(&own));
        let mut stamp = None;
        let reply = match question {
            Question::Locate | Question::Call(..) if order.is_gt() => None,
            Question::Enlist | Question::EnlistAnew | Question::Renew { .. } | Question::KeepBackup
                if order.is_ne() =>
            {
                None
            }
            Question::Locate => self.office().map(|_| (Verdict::Leading, Bytes::new())),
            Question::Greet(greeting) => self.greet(greeting),
            Question::Identify => Some((Verdict::Answered, wire::encode(&self.context.process))),
            Question::Enlist if own.is_some() => self.enlist().await,
            Question::Enlist if knows.is_none() => self.enlist_for_format().await,
            Question::EnlistAnew if own.is_some() => {
                self.replica.permit_replacement();
                self.enlist().await
            }
            Question::Enlist | Question::EnlistAnew => None,
            Question::Echo(bytes) => Some((Verdict::Answered, bytes)),
            Question::Probe(address) => {
                Some((Verdict::Answered, wire::encode(&Box::pin(self.context.probe(&address)).await)))
            }
            Question::Renew { voter, has_diverged } => self.renew(VoterId(voter), has_diverged).await,
            Question::GiveUp(voters) => {
                tracing::warn!(?voters, "an operator has given up these voters");
                self.replica.give_up(voters.into_iter().map(VoterId));
                Some((Verdict::Answered, Bytes::new()))
            }
            Question::Addresses(addresses) => {
                self.replica.learn_addresses(addresses);
                Some((Verdict::Answered, wire::encode(&self.replica.addresses())))
            }
            Question::Format(format, spare_seats) => Box::pin(self.format(format, spare_seats)).await,
            Question::Call(id, request) => Box::pin(self.call(id, request, seen)).await.map(|(reply, at)| {
                stamp = at;
                reply
            }),
            Question::LastStamp => Some((Verdict::Answered, wire::encode(&self.context.link.stamp()))),
            Question::Inspect => Some((Verdict::Answered, wire::encode(&self.report().await))),
            Question::KeepBackup => {
                self.shelf.ask_to_keep();
                Some((Verdict::Answered, Bytes::new()))
            }
            Question::FetchBackup(offset) => {
                self.shelf.fetch(offset).await.map(|bytes| (Verdict::Answered, bytes))
            }
        };
        let (verdict, reply) = reply.unwrap_or_else(|| (self.redirect(), Bytes::new()));
        let is_news = |own: &&Directory| knows.is_none_or(|theirs| theirs.is_before(own.edition()));
        let directory = directory.borrow().as_ref().filter(is_news).cloned();
        Answer { directory, stamp, time: now(), verdict, reply }
    }

    fn office(&self) -> Option<Arc<LeaderServices>> {
        self.office.lock().clone().filter(|office| !office.leader.tenure.is_over())
    }

    fn redirect(&self) -> Verdict {
        match self.context.directory() {
            Some(_) => {
                Verdict::Elsewhere { leader: self.replica.leader().or_else(|| self.context.link.leader()) }
            }
            None => Verdict::Blank { founder: self.lobby.lock().witnessed_founder() },
        }
    }

    async fn report(&self) -> NodeReport {
        let now = protocol::Timestamp(self.context.host.wall_nanos());
        let voter = self.replica.peek(|tables| backup::voter_copy(tables, now)).flatten();
        let (directory, peers) = (self.context.directory(), self.context.link.peers());
        NodeReport {
            directory,
            leads: self.office().is_some(),
            voter,
            backup: self.shelf.latest().await,
            peers,
            awaits_voters: self.replica.awaits_voters(),
            leftovers: self.replica.leftovers(),
            led_since: *self.context.link.led_since().borrow(),
            now,
        }
    }

    fn greet(&self, greeting: Greeting) -> Option<Reply> {
        match greeting.directory {
            Some(directory) => self.met_member(&greeting.from.address, directory),
            None if self.context.directory().is_none() => self.lobby.lock().met_blank(greeting),
            None => {}
        }
        None
    }

    async fn enlist(&self) -> Option<Reply> {
        self.context.directory().inspect(|directory| self.replica.supersede(directory));
        let id = self.replica.enlist().await;
        let (has_a_past, has_seen_growth) = (self.replica.has_a_past(), self.replica.has_seen_growth());
        let recruit = Recruit { node: self.context.node.clone(), id, has_a_past, has_seen_growth };
        Some((Verdict::Answered, wire::encode(&recruit)))
    }

    /// A voter from before a restore may have the only copy of what the restore undid, so its files are kept.
    async fn renew(&self, unwanted: VoterId, has_diverged: bool) -> Option<Reply> {
        let era = self.context.directory()?.era;
        let is_older = self.replica.peek(history::era).is_none_or(|own| own < era);
        self.replica.renew(unwanted, has_diverged || is_older).await;
        self.enlist().await
    }

    /// A blank node can be one of the first voters of a new cluster, unless it has a log.
    async fn enlist_for_format(&self) -> Option<Reply> {
        self.replica.permit_replacement();
        let reply = self.enlist().await;
        match self.replica.membership_version() {
            Some(_) => Some((Verdict::Rejected(self.holds_a_log()), Bytes::new())),
            None => reply,
        }
    }

    fn holds_a_log(&self) -> String {
        format!("{} holds another file system's log", self.context.node.address)
    }

    async fn call(
        &self,
        id: RequestId,
        request: Request,
        seen: Option<Stamp>,
    ) -> Option<(Reply, Option<Stamp>)> {
        let is_farewell = matches!(request, Request::Service(ServiceRequest::AcknowledgeEviction(_)));
        let (office, is_about_names) = (self.office()?, matches!(request, Request::Namespace(..)));
        let _timer = is_part_of_an_open(&request).then(|| timing::Stage::LeaderRequest.begin());
        let serve = async {
            office.check(seen).await?;
            let reply = Box::pin(office.serve(id, request)).await?;
            Ok::<_, NotLeader>((
                (Verdict::Leading, reply),
                is_about_names.then(|| office.leader.peek(history::stamp)).transpose()?,
            ))
        };
        tokio::select! {
            biased;
            () = office.mounts.await_eviction(ClientId(id.client)), if !is_farewell => {
                Some(((Verdict::Evicted, Bytes::new()), None))
            }
            reply = serve => reply.ok(),
            () = office.leader.tenure.ended() => None,
        }
    }

    async fn format(&self, format: Format, spare_seats: WantSpareSeats) -> Option<Reply> {
        let progress: FormatProgress = match self.context.directory() {
            None => self.found(format, spare_seats).await?,
            Some(own) if own.cluster == format.cluster => {
                let progress: FormatProgress =
                    Ok((!self.office()?.is_formatted()).then_some(Waiting::Forming));
                return Some((Verdict::Leading, wire::encode(&progress)));
            }
            Some(own) => {
                Err(FormatError::Belongs { address: self.context.node.address.clone(), cluster: own.cluster })
            }
        };
        Some((Verdict::Answered, wire::encode(&progress)))
    }

    /// Begins a format here, if this is the node to do it and the time has come.
    async fn found(&self, format: Format, spare_seats: WantSpareSeats) -> Option<FormatProgress> {
        let node = &self.context.node;
        let review = {
            let lobby = self.lobby.lock();
            (lobby.founder()? == node.address).then(|| lobby.review(&format))?
        };
        if review != Ok(None) {
            return Some(review);
        }
        let begin = async {
            self.seat_first_voters().await?;
            let command = crate::command::Command::from(format::Command::BeginWith(format, spare_seats));
            // If this node is deposed, the next request for the format proposes the command again.
            if self.replica.next_tenure().await.propose(None, wire::encode(&command)).await.is_ok() {
                self.chartered.notify_one();
            }
            Ok(())
        };
        Some(match timeout(FOUNDING, begin).await {
            Ok(Err(reason)) => Err(FormatError::Impossible(reason)),
            _ => Ok(Some(Waiting::Forming)),
        })
    }

    /// Begins the log with four voters: this node and three storage servers. A cluster never begins as one voter,
    /// because a copy of that voter's disk would be a quorum by itself, whenever it was put back.
    async fn seat_first_voters(&self) -> Result<(), String> {
        self.replica.permit_replacement();
        let mut voters = BTreeMap::from([(self.replica.enlist().await, self.context.node.clone())]);
        match self.replica.membership_version() {
            Some(0) => return Ok(()),
            Some(_) => return Err(self.holds_a_log()),
            None => {}
        }
        let servers = self.lobby.lock().one_server_per_domain();
        let enlist = async |server: &Voter| {
            self.context.ask(&self.context.link_to(&server.address), Question::Enlist).await
        };
        for answer in join_all(servers.iter().take(MIN_DOMAINS - 1).map(enlist)).await.into_iter().flatten() {
            if let Verdict::Rejected(reason) = answer.verdict {
                return Err(reason);
            }
            // A node that sends a directory has just turned out to belong to a cluster.
            if let (None, Ok(Recruit { node, id, .. })) = (answer.directory, wire::decode(&answer.reply)) {
                voters.insert(id, node);
            }
        }
        if voters.len() == MIN_DOMAINS {
            self.replica.found(voters).await;
        }
        Ok(())
    }
}
