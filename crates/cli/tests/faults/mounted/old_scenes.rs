//! Bugs whose first scenes the product has since ruled out. These scenes reach the same states by ways that remain.
//! Each is played once, and must end with `ok`.

use super::scenes::play_up_to;

#[test]
fn as_root_a_disk_that_is_mounted_under_a_running_server_is_not_spoiled() {
    play_up_to(1, "E2");
}

#[test]
fn as_root_the_last_of_three_copies_can_be_made_readable() {
    play_up_to(1, "L5");
}

#[test]
fn as_root_a_voter_that_missed_a_restore_and_has_a_higher_term_is_made_anew() {
    play_up_to(1, "M4_ahead");
}

#[test]
fn as_root_a_voter_that_missed_a_restore_and_has_a_lower_term_is_made_anew() {
    play_up_to(1, "M4_behind");
}

#[test]
fn as_root_two_lost_servers_of_ten_that_share_a_group_can_be_removed() {
    play_up_to(1, "O6");
}

#[test]
fn as_root_status_advises_no_removal_that_is_refused_after_a_recovery() {
    play_up_to(1, "O9");
}
