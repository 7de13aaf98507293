//! The open bugs that the scripts in `testing/scenes` show. When one is fixed, its test fails for want of a panic.

use super::scenes::play;

#[test]
#[should_panic(expected = "CT1: ")]
fn known_bug_ct1_as_root_a_requeued_jobs_processes_need_no_restart_count() {
    play("CT1");
}

#[test]
#[should_panic(expected = "DI8: ")]
fn known_bug_di8_as_root_the_loser_of_a_directorys_rename_does_not_wait() {
    play("DI8");
}

#[test]
#[should_panic(expected = "RQ12: ")]
fn known_bug_rq12_as_root_sqlite_is_not_killed_by_a_lapse_in_a_transaction() {
    play("RQ12");
}

#[test]
#[should_panic(expected = "D91: ")]
fn known_bug_d91_as_root_a_mapping_shows_the_stores_that_another_node_has_unmapped() {
    play("D91");
}

#[test]
#[should_panic(expected = "KE9: ")]
fn known_bug_ke9_as_root_a_touch_during_an_outage_waits_beside_a_seek() {
    play("KE9");
}

#[test]
#[should_panic(expected = "N4: ")]
fn known_bug_n4_as_root_a_write_breaks_a_read_lease_on_a_paused_mount() {
    play("N4");
}

#[test]
#[should_panic(expected = "D90: ")]
fn known_bug_d90_as_root_a_short_append_under_a_size_limit_succeeds() {
    play("D90");
}

#[test]
#[should_panic(expected = "OP10: ")]
fn known_bug_op10_as_root_a_full_cluster_upgrades_whole_or_not_at_all() {
    play("OP10");
}

#[test]
#[should_panic(expected = "RE7: ")]
fn known_bug_re7_as_root_stored_data_can_be_read_with_two_of_four_servers_down() {
    play("RE7");
}

#[test]
#[should_panic(expected = "CO2: ")]
fn known_bug_co2_as_root_a_write_beside_a_chmod_needs_no_metadata_service() {
    play("CO2");
}

#[test]
#[should_panic(expected = "MP2: ")]
fn known_bug_mp2_as_root_interleaved_stores_outlast_an_outage() {
    play("MP2");
}

#[test]
#[should_panic(expected = "WA2: ")]
fn known_bug_wa2_as_root_a_writer_outlives_a_mount_that_dies_as_it_seizes_it() {
    play("WA2");
}

#[test]
#[should_panic(expected = "WA3: ")]
fn known_bug_wa3_as_root_an_open_ends_by_two_deadlines_through_several_outages() {
    play("WA3");
}

#[test]
#[should_panic(expected = "WA4: ")]
fn known_bug_wa4_as_root_a_listing_outlasts_an_election_however_short_its_deadline() {
    play("WA4");
}

#[test]
#[should_panic(expected = "FD4: ")]
fn known_bug_fd4_as_root_a_nodes_own_writes_cost_it_no_unwritten_stores() {
    play("FD4");
}

#[test]
#[should_panic(expected = "FE5: ")]
fn known_bug_fe5_as_root_an_idle_mapping_stores_nothing_in_an_account_that_has_long_been_full() {
    play("FE5");
}

#[test]
#[should_panic(expected = "FF3: ")]
fn known_bug_ff3_as_root_a_copy_ends_under_a_fast_timer() {
    play("FF3");
}

#[test]
#[should_panic(expected = "PC6: ")]
fn known_bug_pc6_as_root_a_buffered_file_that_was_synced_and_closed_outlives_its_node() {
    play("PC6");
}
