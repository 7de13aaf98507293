//! Tells the leader why this node's records, voter or backups cannot be opened, how far they are migrated, and which
//! safeguards it lacks, so that `stripeline status` can show it.

use std::path::PathBuf;

use client::MetaLink;
use engine::upgrade::Progress;
use protocol::cluster::ReportFaults;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{BACKUPS, RECORDS, VOTER};

/// Why a directory cannot be used, for as long as it cannot.
pub(crate) type Fault = watch::Receiver<Option<String>>;

pub(crate) async fn report(
    link: MetaLink,
    address: String,
    dir: PathBuf,
    [mut records, mut voter, mut backups]: [Fault; 3],
    mut migrations: watch::Receiver<Progress>,
    current_warnings: impl Fn() -> Vec<String>,
) {
    let (mut is_shown, mut logged) = (false, Vec::new());
    loop {
        let describe = |(name, fault): (&str, &mut Fault)| {
            let why = fault.borrow_and_update().clone()?;
            Some(format!("cannot use {}, and keeps trying: {why}", dir.join(name).display()))
        };
        let faults: Vec<_> = [(RECORDS, &mut records), (VOTER, &mut voter), (BACKUPS, &mut backups)]
            .into_iter()
            .filter_map(describe)
            .chain(migrations.borrow_and_update().values().map(|news| format!("is {news}")))
            .collect();
        let warnings = current_warnings();
        warnings.iter().filter(|it| !logged.contains(*it)).for_each(|it| tracing::warn!("this node {it}"));
        logged.clone_from(&warnings);
        let was_shown = std::mem::replace(&mut is_shown, !faults.is_empty() || !warnings.is_empty());
        if (is_shown || was_shown)
            && let Err(error) = link.call(ReportFaults { address: address.clone(), faults, warnings }).await
        {
            tracing::debug!(%error, "cannot report the state of the directory");
        }
        tokio::select! {
            biased;
            Ok(()) = records.changed() => {}
            Ok(()) = voter.changed() => {}
            Ok(()) = backups.changed() => {}
            Ok(()) = migrations.changed() => {}
            () = sleep(ReportFaults::EVERY) => {}
        }
    }
}
