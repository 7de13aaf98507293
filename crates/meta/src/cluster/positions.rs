//! The service's part in [`protocol::position`]: it numbers each server's runs, and stores its floor.

use engine::{Error, Tables};
use protocol::ServerId;
use protocol::position::{Account, RaiseFloor};

use super::tables::ACCOUNTS;
use crate::rollback::history;

pub fn account(tables: &Tables, server: ServerId) -> Result<Account, Error> {
    Ok(tables.get(ACCOUNTS, &server.0)?.unwrap_or_default())
}

pub fn count_run(tables: &mut Tables, server: ServerId) -> Result<(), Error> {
    let known = account(tables, server)?;
    let run = known.run.max(history::era(tables)?.base()).saturating_add(1);
    tables.put(ACCOUNTS, &server.0, &Account { run, ..known });
    Ok(())
}

pub fn raise_floor(tables: &mut Tables, RaiseFloor { server, floor }: RaiseFloor) -> Result<(), Error> {
    if let Some(known) = tables.get(ACCOUNTS, &server.0)? {
        tables.put(ACCOUNTS, &server.0, &Account { floor: floor.max(known.floor), ..known });
    }
    Ok(())
}
