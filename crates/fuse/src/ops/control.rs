//! Answers commands that have no cluster key: see [`crate::control`] and [`crate::striping`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use client::Client;
use client::namespace::{Kind, OpenOptions, Permissions, ROOT};
use fuser::{Errno, INodeNo};
use protocol::namespace::trash::{DiscardTrash, FindTrash, GetTrash, ListTrash, RestoreTrash, SetTrash};
use protocol::namespace::{Account, GetPaths, GetQuotas, GetUsage, ListQuotas};
use protocol::{FileId, wire};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::last_request::Caller;
use crate::caller::syscall::Call;
use crate::confinement::{check_inside, top};
use crate::control::{Message, Outcome, Request};
use crate::failure::{self, Failure};
use crate::nodes::file_of;
use crate::striping::{FileStripes, Order, Stripes, encode};
use crate::volume::Volume;

impl Volume {
    /// Encodes the reply to a request that came through `directory`. The client acts as the caller.
    async fn serve_control(
        &self,
        client: Client,
        directory: FileId,
        request: Request,
    ) -> client::Result<Bytes> {
        if matches!(request, Request::GetUsage(GetUsage { from: 0, .. }) | Request::GetQuotas(_)) {
            client.report_closes().await;
        }
        Ok(match request {
            Request::Identify(_) => {
                wire::encode(&(client.meta().directory().borrow().as_ref().map(|it| it.cluster), directory))
            }
            Request::GetSummary(_) => wire::encode(&client.summary().await?),
            Request::SetQuota(mut call) => {
                if !matches!(call.account, Account::Directory(_)) {
                    crate::confinement::require_whole()?;
                }
                if let Account::Directory(id) = &mut call.account {
                    *id = directory;
                }
                wire::encode(&client.ask(call).await?)
            }
            Request::EndRuns(call) => {
                if call.user != client.credentials().uid {
                    crate::confinement::require_whole()?;
                }
                wire::encode(&client.ask(call).await?)
            }
            Request::ListCheckpoints(mut query) => {
                let uid = client.credentials().uid;
                if uid != protocol::users::ROOT || top() != ROOT {
                    query.uid = Some(uid);
                }
                wire::encode(&client.meta().call(query).await?)
            }
            Request::GetQuotas(_) => wire::encode(&client.ask(GetQuotas(directory)).await?),
            Request::ListQuotas(call) => wire::encode(&client.ask(ListQuotas { directory, ..call }).await?),
            Request::GetUsage(call) => wire::encode(&client.ask(GetUsage { directory, ..call }).await?),
            Request::GetPaths(call) => wire::encode(&client.ask(GetPaths { directory, ..call }).await?),
            Request::GetTrash(_) => wire::encode(&client.ask(GetTrash { top: directory }).await?),
            Request::SetTrash(call) => wire::encode(&client.ask(SetTrash { top: directory, ..call }).await?),
            Request::ListTrash(call) => {
                wire::encode(&client.ask(ListTrash { top: directory, ..call }).await?)
            }
            Request::FindTrash(call) => {
                wire::encode(&client.ask(FindTrash { top: directory, ..call }).await?)
            }
            Request::RestoreTrash(call) => {
                wire::encode(&client.ask(RestoreTrash { top: directory, ..call }).await?)
            }
            Request::DiscardTrash(call) => {
                wire::encode(&client.ask(DiscardTrash { top: directory, ..call }).await?)
            }
        })
    }

    pub(crate) async fn answer_control(
        &self,
        caller: &Caller,
        directory: INodeNo,
        input: &[u8],
    ) -> failure::Result<Vec<u8>> {
        let piece = match postcard::from_bytes(input).map_err(|_| Errno::EPROTO)? {
            (transport::WIRE_VERSION, Message::Ask(request)) => {
                if request.is_change() && comes_through_read_only_mount(caller).await? {
                    return Err(Errno::EROFS.into());
                }
                let reply = self.serve_control(self.client_for(caller), file_of(directory), request).await;
                let reply: Outcome = reply.map(Vec::from).map_err(|error| error.to_string());
                self.control_replies.begin(caller.uid, wire::encode(&reply))?
            }
            (transport::WIRE_VERSION, Message::Fetch(ticket)) => {
                self.control_replies.next(caller.uid, ticket)?
            }
            _ => return Err(Errno::EPROTO.into()),
        };
        Ok(wire::encode(&piece).into())
    }

    pub(crate) async fn describe_stripes(&self, client: &Client, file: FileId) -> failure::Result<Vec<u8>> {
        let stripes = match client.get_stripes(file).await.map_err(Failure::of_inode)? {
            client::Stripes::Directory(striping) => Stripes::Directory(striping),
            client::Stripes::File { layout, groups, buffered, takes_claims } => {
                let members = groups.iter().flat_map(|group| &group.members);
                let servers: BTreeMap<_, _> =
                    members.map(|member| (member.server, member.address.clone())).collect();
                let positions: BTreeMap<_, _> = servers.keys().copied().zip(0..).collect();
                let seated =
                    |group: &protocol::Group| group.members.iter().map(|it| positions[&it.server]).collect();
                let groups = groups.iter().map(|group| (group.id, seated(group))).collect();
                let layout::Layout { code, first_code, unit, chunk, large_chunk, .. } = layout;
                Stripes::File(FileStripes {
                    code,
                    first_code,
                    unit,
                    chunk,
                    large_chunk,
                    buffered,
                    takes_claims,
                    groups,
                    servers,
                })
            }
        };
        Ok(encode(&stripes))
    }

    pub(crate) async fn order_stripes(
        &self,
        caller: &Caller,
        directory: FileId,
        order: &[u8],
    ) -> failure::Result<()> {
        let client = self.client_for(caller);
        match postcard::from_bytes(order).map_err(|_| Errno::EINVAL)? {
            Order::Default(striping) => Ok(client.set_default_striping(directory, striping).await?),
            Order::Recode(job, order) => {
                // The service checks that a file has these names. A directory is ordered with none.
                let parents = BTreeSet::from_iter(order.names.iter().map(|place| place.parent));
                let is_directory = top() != ROOT && client.describe(order.id).await?.kind == Kind::Directory;
                for directory in parents.into_iter().chain(is_directory.then_some(order.id)) {
                    check_inside(&client, directory).await?;
                }
                self.recodings.start(client, job, order);
                Ok(())
            }
            Order::Create { name, mode, striping } => {
                let permissions = Permissions {
                    mode: mode & 0o777 | 0o666,
                    umask: !mode & 0o777,
                    uid: caller.uid,
                    gid: caller.gid,
                };
                let options = OpenOptions { exclusive: true, striping, ..OpenOptions::default() };
                Ok(client.create(directory, &name, permissions, options).await.map(drop)?)
            }
        }
    }
}

/// The kernel passes an ioctl on even from a read-only bind mount. False if the mount cannot see the caller.
async fn comes_through_read_only_mount(caller: &Caller) -> failure::Result<bool> {
    let (Some(thread), Some(call)) = (caller.thread, Call::of(caller).await?) else { return Ok(false) };
    let look = move || thread.is_on_read_only_mount(call.descriptor(0)).unwrap_or(true);
    blocking_pool::require(caller.uid, JOB_TIMEOUT, look).await
}
