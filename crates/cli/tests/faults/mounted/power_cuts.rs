//! Power cuts on real file systems, whose drives drop or tear what was not flushed.

use super::scenes::play_up_to;

#[test]
fn as_root_synced_files_outlast_power_cuts_and_fsck_agrees_with_reading() {
    play_up_to(1, "POWER_CUTS");
}
