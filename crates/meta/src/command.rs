//! Everything that the log can hold, and who applies it.
//!
//! Tables 12 to 15 are this crate's own, 16 to 47 are `cluster`'s, and 48 to 95 are `namespace`'s.

use bytes::Bytes;
use engine::Tables;
use protocol::wire;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bootstrap::format;
use crate::namespace::{mounts, old_sessions};
use crate::rollback::history;
use crate::{cluster, namespace, silences};

/// One module's commands.
pub trait Proposal: Into<Command> {
    /// What applying one comes to.
    type Outcome: DeserializeOwned;
}

macro_rules! commands {
    ($($variant:ident($module:ident)),* $(,)?) => {
        /// A command of any module. The encoding is positional, so new modules go last.
        #[derive(Serialize, Deserialize)]
        pub enum Command {
            $($variant($module::Command),)*
        }

        $(impl From<$module::Command> for Command {
            fn from(command: $module::Command) -> Self {
                Self::$variant(command)
            }
        })*

        /// Applies a committed command, and encodes its outcome.
        pub fn apply(tables: &mut Tables, command: &[u8]) -> Result<Bytes, engine::Error> {
            let unknown = |error| std::io::Error::other(format!("the log holds a {error}"));
            let command = wire::decode(command).map_err(unknown)?;
            // A restore that loses only floors needs no notice. If they counted, every server would store a new stamp
            // each second, and a backup would be due, for as long as anybody wrote to a file.
            if !matches!(command, Command::Cluster(cluster::Command::RaiseFloors(_))) {
                history::advance(tables)?;
            }
            match command {
                $(Command::$variant(command) => Ok(wire::encode(&$module::apply(tables, command)?)),)*
            }
        }
    };
}

mod signed {
    pub use crate::namespace::old_sessions::{SignedCommand as Command, apply_signed as apply};
}

commands! {
    Format(format),
    Cluster(cluster),
    Namespace(namespace),
    History(history),
    Mounts(mounts),
    Silences(silences),
    Authored(old_sessions),
    Signed(signed),
}
