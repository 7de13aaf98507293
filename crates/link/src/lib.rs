//! Links from one process to the cluster's nodes. Nothing here knows of files.
//!
//! A [`peer`] is one storage server, with the [`health`] that tells whether it is an outlier, and a latency [`target`].
//! A [`MetaLink`] finds the metadata leader and calls it. A guest signs its calls with the capabilities in a [`CapCache`].

mod cap_cache;
pub mod deadline;
mod fragment_log;
pub mod health;
mod identity;
mod meta_link;
mod paced;
pub mod peer;
mod per_user;
pub mod target;
pub mod turns;
pub mod window;

pub use cap_cache::CapCache;
pub use fragment_log::FragmentLog;
pub use identity::Identity;
pub use meta_link::{
    DeathNotice, GiveUpError, Inspection, MetaError, MetaLink, Outage, RISK_OF_GIVING_UP, VoterState,
};
pub use paced::Paced;
pub use peer::RpcError;
pub use per_user::PerUser;
