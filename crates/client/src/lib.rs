//! The client that programs use: names, and open files on top of the [`data`] path.
//!
//! A [`Client`] has `names`, and a `session`: the lease under which it opens, locks and buffers files.
//! It re-exports the types of [`link`] and [`data`] that its own methods take and give.

mod names;
mod readiness;
mod session;

pub use data::{
    Allocated, Cache, Cause, Changes, Contact, Error, File, LayoutCheck, Liveness, Measure, Moment, Options,
    Result, Sequel, Servers, Sought, Turn, Watch, Watcher, WriteOrder, without_offers,
};
pub use link::deadline::{shortened, with_shorter_deadline};
pub use link::{
    CapCache, DeathNotice, FragmentLog, GiveUpError, Identity, Inspection, MetaError, MetaLink, Outage,
    Paced, PerUser, RISK_OF_GIVING_UP, RpcError, VoterState,
};
pub use names::{Client, Created, Movers, Publication, Stripes};
pub use protocol::namespace;
pub use session::{
    Admitted, AppendTurn, Buffering, Gaps, Handle, InodeLeases, LockHolder, LockTurn, NameCache, Running,
    on_behalf_of, opening,
};
