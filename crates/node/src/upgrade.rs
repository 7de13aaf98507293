//! A node's part in migrating its directory from the last release's format.
//!
//! Each folder's engine migrates itself whenever it is opened (`engine::upgrade`), so a folder that turns up late, or that is
//! put back from an old image, needs nothing special. The node gives each engine its step. It also checks all of its folders
//! before any of them changes, so that after a refusal the old build can still run on the directory.

use std::path::PathBuf;

use engine::upgrade::{Progress, Upgrade};
use engine::{Engine, PREVIOUS_DISK_VERSION};
use host::Host;
use tokio::sync::watch;

use crate::{Config, Error, RECORDS, Role, Tuning, VOTER};

/// Lets the engines that are opened with this tuning migrate. Returns where they report.
pub(crate) fn enable(tuning: &mut Tuning) -> watch::Receiver<Progress> {
    let (progress, reports) = watch::channel(Progress::new());
    tuning.voter.engine.upgrade = Some(Upgrade { step: meta::upgrade::STEP, progress: progress.clone() });
    tuning.store.engine.upgrade = Some(Upgrade { step: store::upgrade::STEP, progress });
    reports
}

/// The folders that no migration has touched yet.
pub(crate) struct Outdated(Vec<(PathBuf, engine::Options)>);

impl Outdated {
    /// Finds them, and refuses any format that cannot be migrated. It changes nothing.
    pub async fn find(host: &Host, config: &Config, role: Role) -> Result<Self, Error> {
        let records = (role == Role::Storage).then_some((RECORDS, &config.tuning.store.engine));
        let mut outdated = Vec::new();
        for (name, options) in [(VOTER, &config.tuning.voter.engine)].into_iter().chain(records) {
            let dir = config.dir.join(name);
            match Engine::other_format(host, &dir).await {
                Some(PREVIOUS_DISK_VERSION) => outdated.push((dir, options.clone())),
                Some(found) => return Err(Error::OtherFormat { dir, found }),
                None => {}
            }
        }
        Ok(Self(outdated))
    }

    /// Refuses if one of them cannot be migrated. Damage is no reason: the folder's user deals with that, as at any start.
    pub async fn check(self, host: &Host) -> Result<(), Error> {
        for (dir, options) in self.0 {
            match Engine::check_upgrade(host, &dir, options).await {
                Ok(()) => {}
                Err(
                    error @ (engine::Error::NoRoomToMigrate { .. } | engine::Error::Unconvertible { .. }),
                ) => {
                    return Err(Error::Migration { dir, error });
                }
                Err(error) => tracing::warn!(dir = %dir.display(), "cannot check the migration: {error}"),
            }
        }
        Ok(())
    }
}
