//! The bugs whose scripts in `testing/scenes` keep them fixed.

use super::scenes::play_up_to;

#[test]
fn as_root_a_synced_write_survives_two_old_disks() {
    play_up_to(1, "EX3");
}

#[test]
fn as_root_a_file_whose_buffer_was_lost_is_not_published() {
    play_up_to(1, "EX4");
}

#[test]
fn as_root_a_publisher_that_only_opens_it_for_writing_is_refused_too() {
    play_up_to(1, "EX4_WRITABLE");
}

#[test]
fn as_root_that_publisher_is_refused_a_free_name_too() {
    play_up_to(1, "EX4_FREE_NAME");
}

#[test]
fn as_root_saves_of_a_doubted_file_stop_waiting_for_a_silent_service() {
    play_up_to(1, "RN6");
}

#[test]
fn as_root_a_later_start_time_alone_ends_a_run_but_no_live_job() {
    play_up_to(1, "RN2");
}

#[test]
fn as_root_a_logs_third_writer_appends_under_a_size_limit() {
    play_up_to(1, "D90_LOG");
}

#[test]
fn as_root_an_idle_sqlite_connection_outlives_a_lapse() {
    play_up_to(1, "RQ12_IDLE");
}

#[test]
fn as_root_sqlite_loses_no_commit_if_its_index_is_fenced_in_a_lapse() {
    play_up_to(1, "FD2");
}

#[test]
fn as_root_an_old_job_is_refused_after_its_mount_is_restarted() {
    play_up_to(1, "RQ5");
}

#[test]
fn as_root_a_paused_script_goes_on_publishing_its_checkpoints() {
    play_up_to(1, "RC4");
}

#[test]
fn as_root_start_times_tell_runs_apart_without_a_restart_count() {
    play_up_to(1, "RQ11");
}

#[test]
fn as_root_an_earlier_run_cannot_escape_into_a_new_session() {
    play_up_to(1, "CT2");
}

#[test]
fn as_root_an_earlier_run_that_has_set_its_title_is_refused() {
    play_up_to(1, "PC1");
}

#[test]
fn as_root_an_earlier_run_that_is_forking_is_refused() {
    play_up_to(1, "PC2");
}

#[test]
fn as_root_a_batch_script_that_inherited_a_step_publishes_its_checkpoint() {
    play_up_to(1, "PC7");
}

#[test]
fn as_root_end_run_stops_an_old_job_from_a_prolog_or_a_script() {
    play_up_to(1, "END_RUN");
}

#[test]
fn as_root_a_rename_over_a_file_waits_for_a_dead_nodes_buffer() {
    play_up_to(1, "CT9");
}

#[test]
fn as_root_an_earlier_runs_write_costs_another_job_nothing() {
    play_up_to(1, "CT11");
}

#[test]
fn as_root_an_unseen_append_lands_at_the_end() {
    play_up_to(1, "EX5");
}

#[test]
fn as_root_no_msync_vouches_for_a_store_that_a_killed_truncate_cuts_off() {
    play_up_to(1, "RD2");
}

#[test]
fn as_root_an_unseen_copy_reaches_the_end() {
    play_up_to(1, "EX7");
}

#[test]
fn as_root_an_unseen_lock_from_the_end_is_exclusive() {
    play_up_to(1, "KE8");
}

#[test]
fn as_root_the_position_after_an_unseen_append_is_at_its_end() {
    play_up_to(1, "D70");
}

#[test]
fn as_root_a_small_file_does_not_fill_the_cluster() {
    play_up_to(1, "RE1");
}

#[test]
fn as_root_files_of_a_revived_code_get_names_after_a_second_restore() {
    play_up_to(1, "OR1");
}

#[test]
fn as_root_a_second_restore_frees_no_file_that_the_first_brought_back() {
    play_up_to(1, "OR4");
}

#[test]
fn as_root_notes_on_files_outlast_a_change_of_every_disk() {
    play_up_to(1, "OR5");
}

#[test]
fn as_root_a_file_with_lost_writes_stays_spoilt_through_the_trash() {
    play_up_to(1, "OR6");
}

#[test]
fn as_root_a_restore_that_makes_a_file_immutable_fences_its_writers() {
    play_up_to(1, "OR7");
}

#[test]
fn as_root_a_restore_that_makes_a_file_immutable_stops_its_writers_at_once() {
    play_up_to(1, "OR17");
}

#[test]
fn as_root_a_small_new_server_keeps_no_more_than_it_can_hold() {
    play_up_to(1, "MP8");
}

#[test]
fn as_root_a_used_up_quota_does_not_stop_lost_and_found() {
    play_up_to(1, "OR8");
}

#[test]
fn as_root_a_mount_that_only_the_backup_has_does_not_block_migrate() {
    play_up_to(1, "OR10");
}

#[test]
fn as_root_a_longer_keep_saves_entries_of_earlier_settings() {
    play_up_to(1, "OR11");
}

#[test]
fn as_root_a_restore_lets_no_old_job_overwrite_its_successor() {
    play_up_to(1, "OR2");
}

#[test]
fn as_root_a_restore_right_after_a_takeover_lets_no_old_job_overwrite_its_successor() {
    play_up_to(1, "OR2_AT_ONCE");
}

#[test]
fn as_root_a_file_that_is_migrated_after_a_restore_is_still_kept_from_an_old_rename() {
    play_up_to(1, "FC1");
}

#[test]
fn as_root_a_file_that_is_migrated_after_a_restore_is_still_refused_to_an_old_job() {
    play_up_to(1, "FC2");
}

#[test]
fn as_root_a_short_trash_keeps_a_week_what_an_old_rename_replaces_after_a_restore() {
    play_up_to(1, "FC3");
}

#[test]
fn as_root_a_job_that_is_unmounted_for_a_restore_frees_no_kept_file() {
    play_up_to(1, "FC4");
}

#[test]
fn as_root_a_restore_revives_no_earlier_run_of_a_requeued_job() {
    play_up_to(1, "FC5");
}

#[test]
fn as_root_a_restore_lets_no_old_job_move_its_successors_directory() {
    play_up_to(1, "FC6");
}

#[test]
fn as_root_status_says_that_a_full_cluster_cannot_move_seats_out_of_one_rack() {
    play_up_to(1, "FC8");
}

#[test]
fn as_root_no_change_of_a_setting_takes_time_from_entries_below_it() {
    play_up_to(1, "FC9");
}

#[test]
fn as_root_a_directory_in_between_takes_no_time_from_the_trash() {
    play_up_to(1, "FE3");
}

#[test]
fn as_root_a_truncated_file_has_a_new_mtime_after_two_restores() {
    play_up_to(1, "FC10");
}

#[test]
fn as_root_an_empty_file_that_left_the_trash_and_was_migrated_survives_a_restore() {
    play_up_to(1, "FC11");
}

#[test]
fn as_root_fsck_checks_a_migrated_file_that_it_gives_its_name_back() {
    play_up_to(1, "FC12");
}

#[test]
fn as_root_a_requeue_after_a_restore_fences_the_first_runs_descriptors() {
    play_up_to(1, "FE1");
}

#[test]
fn as_root_a_restore_after_a_requeue_revives_none_of_the_first_runs_descriptors() {
    play_up_to(1, "FE1_BEFORE");
}

#[test]
fn as_root_an_old_session_can_restore_from_the_trash_after_a_restore() {
    play_up_to(1, "FE6");
}

#[test]
fn as_root_a_migrated_empty_file_survives_a_restore() {
    play_up_to(1, "OR3");
}

#[test]
fn as_root_a_rename_that_waits_through_a_restore_frees_no_kept_file() {
    play_up_to(1, "OR12");
}

#[test]
fn as_root_fsck_passes_a_rewritten_file_after_a_restore() {
    play_up_to(1, "OR13");
}

#[test]
fn as_root_fsck_links_files_on_full_servers() {
    play_up_to(1, "OR14");
}

#[test]
fn as_root_a_linked_file_keeps_no_unused_code_in_use() {
    play_up_to(1, "OR9");
}

#[test]
fn as_root_a_truncated_file_has_a_new_mtime_after_a_restore() {
    play_up_to(1, "OR15");
}

#[test]
fn as_root_a_file_that_was_just_written_counts_once_against_the_next_fallocate() {
    play_up_to(1, "UG1");
}

#[test]
fn as_root_a_recovery_from_a_backup_wins_beside_a_machine_that_is_off() {
    play_up_to(1, "UG4");
}

#[test]
fn as_root_a_refused_clone_does_not_take_over() {
    play_up_to(1, "OP8");
}

#[test]
fn as_root_saved_bytes_under_a_dead_write_can_be_read_with_two_servers_down() {
    play_up_to(1, "EX14");
}

#[test]
fn as_root_names_can_be_made_on_a_slow_network() {
    play_up_to(1, "EX12");
}

#[test]
fn as_root_writers_with_no_quota_get_no_edquot_with_a_server_down() {
    play_up_to(1, "RE5");
}

#[test]
fn as_root_a_far_writer_is_not_starved_by_its_neighbours() {
    play_up_to(1, "RE6");
}

#[test]
fn as_root_a_far_reader_is_not_starved_by_an_overwriter() {
    play_up_to(1, "RE3");
}

#[test]
fn as_root_a_reader_is_not_starved_by_many_writers() {
    play_up_to(1, "RE4");
}

#[test]
fn as_root_a_truncate_ends_by_its_deadline() {
    play_up_to(1, "EX11");
}

#[test]
fn as_root_queued_opens_end_by_their_deadline() {
    play_up_to(1, "EX15");
}

#[test]
fn as_root_a_seek_to_the_end_needs_no_metadata_service() {
    play_up_to(1, "CO2_SEEK");
}

#[test]
fn as_root_a_fault_after_a_pause_needs_no_metadata_service() {
    play_up_to(3, "PG3");
}

#[test]
fn as_root_mapped_stores_and_sqlite_commits_outlast_an_outage() {
    play_up_to(2, "US6");
}

#[test]
fn as_root_sqlite_commits_outlast_a_full_cluster() {
    play_up_to(2, "US7");
}

#[test]
fn as_root_a_truncate_ends_the_stores_that_an_outage_left_unwritten() {
    play_up_to(1, "AP1");
}

#[test]
fn as_root_unwritten_stores_never_land_over_a_later_write() {
    play_up_to(1, "AP2");
}

#[test]
fn as_root_unwritten_stores_outlast_a_neighbours_write_back_of_their_page() {
    play_up_to(1, "AP3");
}

#[test]
fn as_root_fstat_shows_a_new_mode_over_a_slow_network() {
    play_up_to(1, "RD1");
}

#[test]
fn as_root_a_fault_ends_over_a_network_too_slow_for_its_lease() {
    play_up_to(1, "RD3");
}

#[test]
fn as_root_a_seek_finds_a_truncated_end_over_a_network_too_slow_for_a_watch() {
    play_up_to(1, "FA5");
}

#[test]
fn as_root_readers_of_a_lost_range_hold_up_no_read_of_a_sound_file() {
    play_up_to(1, "FC7");
}

#[test]
fn as_root_a_mount_finds_a_new_leader_over_a_slow_network() {
    play_up_to(1, "RD4");
}

#[test]
fn as_root_following_many_logs_leaves_a_user_processes_to_spare() {
    play_up_to(1, "AP4");
}

#[test]
fn as_root_a_mount_that_aborts_beside_another_nodes_writer_exits() {
    play_up_to(1, "AP5");
}

#[test]
fn as_root_unwritten_stores_are_not_repeated_under_the_next_holders_lock() {
    play_up_to(1, "AP6");
}

#[test]
fn as_root_a_mount_outlives_the_last_close_of_unwritten_stores() {
    play_up_to(1, "MP1");
}

#[test]
fn as_root_a_truncate_ends_the_loss_of_a_mapped_page() {
    play_up_to(1, "MP3");
}

#[test]
fn as_root_unwritten_stores_never_land_over_a_write_made_while_they_failed() {
    play_up_to(1, "MP6");
}

#[test]
fn as_root_a_neighbouring_store_carries_none_that_has_outlived_its_lock() {
    play_up_to(1, "MP7");
}

#[test]
fn as_root_unwritten_stores_do_not_outlive_the_lock_of_a_lock_file() {
    play_up_to(1, "FB2");
}

#[test]
fn as_root_tar_cuts_no_sparse_file_short_after_its_writer_has_died() {
    play_up_to(1, "FF4");
}

#[test]
fn as_root_a_close_writes_the_stores_that_an_eviction_has_left_out() {
    play_up_to(1, "FF1");
}

#[test]
fn as_root_sqlite_goes_on_long_after_a_failed_write_back() {
    play_up_to(1, "FD3");
}

#[test]
fn as_root_a_record_that_is_stored_again_after_an_outage_is_written_whole() {
    play_up_to(1, "FD1");
}

#[test]
fn as_root_a_neighbours_later_unlock_fails_no_repeated_msync() {
    play_up_to(1, "FB10");
}

#[test]
fn as_root_an_eviction_carries_no_unwritten_store_over_the_write_that_caused_it() {
    play_up_to(1, "FB9");
}

#[test]
fn as_root_a_killed_process_waits_for_no_commit_for_files_that_it_has_not_written() {
    play_up_to(1, "FA1");
}

#[test]
fn as_root_a_truncate_that_was_killed_long_ago_fails_no_sync() {
    play_up_to(1, "FA2");
}

#[test]
fn as_root_an_earlier_runs_stores_do_not_land_through_a_neighbours_mapping() {
    play_up_to(1, "CT7");
}

#[test]
fn as_root_an_unseen_caller_can_resize_a_mapping_that_it_has_stored_to() {
    play_up_to(1, "PG5");
}

#[test]
fn as_root_an_untouched_mapping_outlasts_a_stat_during_a_rewrite() {
    play_up_to(1, "RC3");
}

#[test]
fn as_root_lapses_at_several_servers_take_no_more_threads_than_one() {
    play_up_to(1, "PG2");
}

#[test]
fn as_root_a_synced_truncate_survives_two_old_disks() {
    play_up_to(1, "CR1");
}

#[test]
fn as_root_a_write_that_another_node_synced_survives_two_old_disks() {
    play_up_to(1, "CR2");
}

#[test]
fn as_root_a_sync_does_not_wait_for_a_paused_server() {
    play_up_to(1, "CR3");
}

#[test]
fn as_root_a_full_server_beside_a_dead_one_gives_enospc() {
    play_up_to(1, "CR4");
}

#[test]
fn as_root_a_full_cluster_can_grow() {
    play_up_to(1, "CR5");
}

#[test]
fn as_root_queued_fallocates_end_by_their_deadline() {
    play_up_to(1, "RN5");
}

#[test]
fn as_root_a_log_with_a_footer_is_compacted_while_a_server_is_slow() {
    play_up_to(1, "FA3");
}

#[test]
fn as_root_a_far_writer_gets_past_a_chunks_compactions() {
    play_up_to(1, "FA4");
}
