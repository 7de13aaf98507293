//! A power cut that spoils a sector.

use cue::Cue;
use simhost::{Dice, Spoil};

use crate::cluster::Daemon;

/// The end of the logs is where a power cut does its harm, so they come up most.
const FILES: [&str; 7] = [".log", ".log", ".log", "/index", "/index", "/rows", ""];

/// Spoils one sector, and never a second on the same disk, because the first may not have been found yet.
///
/// The sector holds no acknowledged fragment: on every server at once, that would be more than the code allows. So in
/// the records' log it is the last that was written. In a voter's log, and in every other file, it may be any.
pub(super) fn cut_power_and_spoil(daemon: &Daemon, dice: &Dice) {
    let node = &daemon.node;
    node.power_off();
    let all: Vec<_> = node.files().into_iter().map(|(path, _)| path).collect();
    let is_records_log = |path: &str| path.contains("/records/") && path.ends_with(".log");
    let last_segment = all.iter().rfind(|path| is_records_log(path) && !path.contains("damaged-"));
    // A node that has not yet written the spare copy of its identity is still being set up.
    if !all.iter().any(|path| path.ends_with("identity.spare")) || daemon.has_bad_sector.replace(true) {
        return;
    }
    let suffix = dice.pick(&FILES);
    let eligible = all.iter().filter(|path| path.ends_with(suffix));
    let eligible = eligible.filter(|&path| !is_records_log(path) || Some(path) == last_segment);
    let files: Vec<_> =
        eligible.map(|path| (path, node.used_blocks(path))).filter(|it| !it.1.is_empty()).collect();
    if files.is_empty() {
        return;
    }
    let (path, blocks) = dice.pick(&files);
    // The failure may have taken one copy of the last batch, and this sector can hold the other.
    if path.ends_with(".log") && node.has_failed_write(path) {
        daemon.twice_damaged.replace(Some(path.clone()));
    }
    let among_last = if is_records_log(path) { 1 } else { dice.pick(&[2, 4, blocks.len()]) };
    let (offset, how) =
        (dice.pick(&blocks[blocks.len().saturating_sub(among_last)..]), dice.pick(&Spoil::ALL));
    tracing::debug!(rare = Cue::SectorSpoiltAtAPowerCut.text(), ?how, path, offset, "on {}", node.name());
    node.spoil(path, offset, how);
}
