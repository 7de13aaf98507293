//! The replicated record of a format.
//!
//! A format is begun by one command and finished by another. Whoever leads in between does the work, so a
//! format that has begun is never left half done.

use engine::{Table, Tables};
use protocol::cluster::WantSpareSeats;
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
    /// Like [`Self::BeginWith`], but it says nothing of spare seats. Only logs from before disk format 13 have it.
    Begin(Format),
    Finish,
    /// Ignored unless it is the first.
    BeginWith(Format, WantSpareSeats),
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
        (Command::BeginWith(format, spare_seats), None) => {
            apply(tables, Command::Begin(format))?;
            crate::cluster::apply(tables, crate::cluster::Command::WantSpareSeats(spare_seats))?;
        }
        (Command::Finish, Some(charter)) => tables.put(CHARTER, &(), &Charter { finished: true, ..charter }),
        (Command::Begin(_) | Command::BeginWith(..), Some(_)) | (Command::Finish, None) => {}
    }
    Ok(())
}
