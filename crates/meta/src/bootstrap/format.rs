//! The replicated record of a format.
//!
//! A format is begun by one command and finished by another. Whoever leads in between does the work, so a
//! format that has begun is never left half done.

use engine::{Table, Tables};
use protocol::meta::Format;
use serde::{Deserialize, Serialize};

const CHARTER: Table<(), Charter> = Table::new(consensus::FIRST_FREE_TABLE);

/// What the file system was formed as.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Charter {
    pub format: Format,
    pub finished: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Ignored unless it is the first.
    Begin(Format),
    Finish,
}

impl crate::Proposal for Command {
    type Outcome = ();
}

pub(crate) fn charter(tables: &Tables) -> Result<Option<Charter>, engine::Error> {
    tables.get(CHARTER, &())
}

pub(crate) fn apply(tables: &mut Tables, command: Command) -> Result<(), engine::Error> {
    match (command, charter(tables)?) {
        (Command::Begin(format), None) => tables.put(CHARTER, &(), &Charter { format, finished: false }),
        (Command::Finish, Some(charter)) => tables.put(CHARTER, &(), &Charter { finished: true, ..charter }),
        (Command::Begin(_), Some(_)) | (Command::Finish, None) => {}
    }
    Ok(())
}
