//! The client: the one data path, under the mount, the preload library and the C API alike.
//!
//! A [`File`] cuts calls into records. `write` sends a record to its group, and `read` resolves a range
//! to records and puts their bytes together. Both talk through a `round` to the group's members, each a
//! `peer` whose `health` tells if it is an outlier, and `stragglers` picks the fragments that a write defers. Storage
//! servers heal and compact through this code too. `read_ahead` fetches ahead of sequential reads, under short leases.
//! `watches` has the servers tell of changes to bytes that a mount has left in the kernel.
//!
//! A [`Client`] adds `names`, and a `session`: the lease under which it opens and locks files.
//! A guest has neither: it has a `cap_cache` of capabilities, which its mount's client gave it.

mod data;
mod error;
mod identity;
mod liveness;
mod meta_link;
mod names;
mod paced;
mod per_user;
mod readiness;
mod rpc;
mod session;

pub use data::changes::{Changes, Moment};
pub use data::file::{File, Measure};
pub use data::holes::{Allocated, Sought};
pub use data::layout_check::LayoutCheck;
pub use data::size_query::Proxy;
pub use data::watches::{Cache, Cause, Watch, Watcher};
pub use data::write::without_offers;
pub use data::write_order::{Turn, WriteOrder};
pub use error::{Error, Result};
pub use identity::Identity;
pub use liveness::Liveness;
pub use meta_link::{GiveUpError, Inspection, MetaError, MetaLink, Outage, RISK_OF_GIVING_UP, VoterState};
pub use names::{Client, Created, Movers, Publication, Stripes};
pub use paced::Paced;
pub use per_user::PerUser;
pub use protocol::namespace;
pub use rpc::cap_cache::CapCache;
pub use rpc::deadline::{shortened, with_shorter_deadline};
pub use rpc::peer::RpcError;
pub use rpc::servers::{Contact, Options, Servers};
pub use session::{
    Admitted, AppendTurn, Buffering, Gaps, Handle, InodeLeases, LockHolder, LockTurn, NameCache, Running,
    Sequel, on_behalf_of, opening,
};
