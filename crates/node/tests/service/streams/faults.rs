//! Streams whose holder dies, pauses or is cut off, and whose groups change beneath them.

use client::Error;
use client::namespace::LEASE_TIME;
use cue::Cue;

use super::*;

/// Leaves half a MiB buffered after `start`, and kills its holder.
pub(super) async fn die_while_buffering(site: &Site, holder: &Client, start: u64) -> Handle {
    let file = open(holder).await;
    buffer(&file, start..start + MIB / 2).await;
    site.world.node("holder").kill();
    file
}

/// Cuts a node off from every daemon while `work` runs.
pub(super) async fn cut_off<T>(site: &Site, name: &str, work: impl Future<Output = T>) -> T {
    let (node, daemons) = (site.world.node(name), site.nodes.keys().map(|name| site.world.node(name)));
    daemons.clone().for_each(|daemon| site.world.cut(&node, &daemon));
    let outcome = work.await;
    node.reset_connections(1.0);
    daemons.for_each(|daemon| site.world.mend(&node, &daemon));
    outcome
}

/// No storage server has room for a flush while `work` runs. The holder is paused until they have noticed that.
pub(super) async fn with_full_disks<T>(site: &Site, holder: &str, work: impl Future<Output = T>) -> T {
    with_bytes_free(site, holder, 400 << 10, work).await
}

/// The same, with so many bytes left of each server's reserve.
pub(super) async fn with_bytes_free<T>(
    site: &Site,
    holder: &str,
    free: u64,
    work: impl Future<Output = T>,
) -> T {
    let servers = site.nodes.keys().filter(|name| name.starts_with('s')).map(|name| site.world.node(name));
    site.world.node(holder).pause();
    servers.clone().for_each(|server| server.set_capacity(server.used() + free));
    sleep(seconds(10)).await;
    site.world.node(holder).resume();
    let outcome = work.await;
    servers.for_each(|server| server.set_capacity(simhost::Node::DEFAULT_CAPACITY));
    sleep(seconds(10)).await;
    outcome
}

#[test]
fn a_dead_holders_buffered_bytes_fail_to_read_and_the_size_covers_them() {
    with_two_clients(async |site, holder, other| {
        let file = die_while_buffering(site, &holder, 0).await;
        for _before_and_after_its_lease in 0..2 {
            let reader = other.open_for(file.id(), Access::READ).await.unwrap();
            assert_same(&reader.read(0, WARM_UP as usize).await.unwrap(), &pattern(0, 0..WARM_UP));
            assert!(matches!(reader.read(MIB / 4, 1).await, Err(Error::ClaimLost(at)) if at == MIB / 4));
            assert!(other.stat(file.id()).await.unwrap().size >= MIB / 2);
            assert!(matches!(reader.sync().await, Err(Error::ClaimLost(_))));
            other.link(file.id(), ROOT, b"checkpoint").await.unwrap_err();
            other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap_err();
            sleep(2 * LEASE_TIME).await;
        }
        let problems = check(site).await.problems;
        assert!(matches!(&problems[..], [fsck::Problem::Unwritten { range, .. }] if range.start == WARM_UP));
        other.truncate(file.id(), 0).await.unwrap();
        assert!(read_all(&open(&other).await).await.is_empty());
        other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap();
    });
}

#[test]
fn a_rerun_in_place_ends_with_a_sound_file_of_the_right_size() {
    with_two_clients(async |site, holder, other| {
        let (file, end) = (open(&holder).await, 5 * MIB + 4099);
        write(&file, 0, 0..end, MIB / 4).await;
        sleep(seconds(1)).await;
        site.world.node("holder").kill();
        let rerun = open(&other).await;
        assert!(rerun.measure().await.unwrap().size > 9 * MIB, "a claim was made ahead of need");
        write(&rerun, 2, 0..end, MIB / 4).await;
        rerun.sync().await.unwrap();
        assert_same(&read_all(&rerun).await, &pattern(2, 0..end));
        assert_eq!(check(site).await.problems, []);
        other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap();
    });
}

#[test]
fn a_surviving_rank_does_not_turn_a_dead_ranks_writes_into_a_hole() {
    with_two_clients(async |site, holder, other| {
        let survivor = open(&other).await;
        die_while_buffering(site, &holder, 0).await;
        sleep(2 * LEASE_TIME).await;
        // This open fences the dead rank, and the survivor adopts the new token.
        open(&site.client("third").await).await;
        survivor.write(MIB / 8, b"between").await.unwrap();
        survivor.sync().await.unwrap();
        assert!(matches!(survivor.read(MIB / 4, 1).await, Err(Error::ClaimLost(_))));
    });
}

#[test]
fn a_paused_holder_lands_its_bytes_beneath_a_rivals_and_accepts_none_under_its_old_claim() {
    with_two_clients(async |site, holder, other| {
        let (file, rival) = (open(&holder).await, open(&other).await);
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        rival.write(MIB / 4, b"kept").await.unwrap();
        rival.write(MIB / 2, b"gone").await.unwrap();
        assert_eq!(write(&file, 0, MIB / 2..MIB / 2 + CALL, CALL).now_or_never(), None);
        site.world.node("holder").resume();
        write(&file, 0, MIB / 2..MIB, CALL).await;
        file.sync().await.unwrap();
        let mut expected = pattern(0, 0..MIB);
        expected[MIB as usize / 4..][..4].copy_from_slice(b"kept");
        assert_same(&read_all(&rival).await, &expected);
    });
}

#[test]
fn a_paused_holder_holds_up_no_call_on_other_bytes() {
    with_two_clients(async |site, holder, other| {
        let (file, elsewhere) = (open(&holder).await, open(&other).await);
        elsewhere.write(64 * MIB, b"end").await.unwrap();
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        let began = site.world.elapsed();
        elsewhere.write(32 * MIB, b"far").await.unwrap();
        elsewhere.sync().await.unwrap();
        assert_eq!(elsewhere.measure().await.unwrap().size, 64 * MIB + 3);
        assert_same(&elsewhere.read(0, 9).await.unwrap(), &pattern(0, 0..9));
        assert!(site.world.elapsed() - began < seconds(1));
    });
}

#[test]
fn buffered_bytes_are_flushed_in_a_later_epoch_and_the_stream_goes_on() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        site.power_off("s0 s1");
        site.start("s0 s1").await;
        sleep(seconds(8)).await;
        site.world.node("holder").resume();
        sleep(seconds(1)).await;
        assert!(write(&file, 0, MIB / 2..MIB, CALL).await > 48);
        assert_same(&read_all(&open(&other).await).await, &pattern(0, 0..MIB));
    });
}

#[test]
fn a_compaction_waits_for_a_claim_and_its_floor_keeps_no_flush_out() {
    with_two_clients(async |site, holder, other| {
        let (file, churner) = (open(&holder).await, open(&other).await);
        churner.write(MIB / 2, b"end").await.unwrap();
        buffer(&file, MIB / 4..MIB / 2).await;
        site.world.node("holder").pause();
        for start in 0..32 {
            churner.write(start, &pattern(0, start..start + MIB / 8)).await.unwrap();
        }
        sleep(seconds(12)).await;
        assert!(site.world.count_rare(Cue::FloorSet) > 0);
        assert_eq!(site.world.count_rare(Cue::CompactionSent), 0);
        site.world.node("holder").resume();
        file.sync().await.unwrap();
        site.world.next_rare(Cue::Compaction).await;
        assert_same(&churner.read(MIB / 4, MIB as usize / 4).await.unwrap(), &pattern(0, MIB / 4..MIB / 2));
    });
}

#[test]
fn a_flush_that_fails_fails_the_sync_and_leaves_its_bytes_unreadable() {
    with_two_clients(async |site, _, other| {
        let file =
            open(&site.client_with("hasty", Options { deadline: seconds(5), ..write_behind() }).await).await;
        buffer(&file, 0..3 * MIB / 2).await;
        with_full_disks(site, "hasty", sleep(seconds(30))).await;
        file.sync().await.unwrap_err();
        file.write(MIB / 2, b"more").await.unwrap_err();
        assert!(matches!(open(&other).await.read(MIB / 4, 1).await, Err(Error::ClaimLost(_))));
    });
}

#[test]
fn buffered_bytes_outlast_disks_that_are_full_for_less_than_the_deadline() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..3 * MIB / 2).await;
        assert!(matches!(with_full_disks(site, "holder", file.sync()).await, Err(Error::Full)));
        file.sync().await.unwrap();
        assert_same(&read_all(&open(&other).await).await, &pattern(0, 0..3 * MIB / 2));
    });
}

#[test]
fn buffered_bytes_outlast_an_outage_of_any_length_and_only_the_calls_that_wait_fail() {
    with_two_clients(async |site, _, other| {
        let hasty = site.client_with("hasty", Options { deadline: seconds(5), ..write_behind() }).await;
        let file = open(&hasty).await;
        buffer(&file, 0..MIB / 2).await;
        cut_off(site, "hasty", async {
            sleep(4 * LEASE_TIME).await;
            assert!(matches!(file.sync().await, Err(Error::Unavailable)));
            assert!(matches!(hasty.sync_all().await, Err(Error::Unavailable)));
            assert!(matches!(file.drain_for_close().await, Err(Error::Unavailable)));
        })
        .await;
        sleep(LEASE_TIME).await;
        let reader = other.open_for(file.id(), Access::READ).await.unwrap();
        assert_same(&read_all(&reader).await, &pattern(0, 0..MIB / 2));
        file.sync().await.unwrap();
        hasty.sync_all().await.unwrap();
    });
}

#[test]
fn a_live_holder_that_has_lost_its_sessions_is_waited_for_however_slow_its_flush() {
    with_two_clients(async |site, holder, other| {
        let (file, node) = (open(&holder).await, site.world.node("holder"));
        let reader = other.open_for(file.id(), Access::READ).await.unwrap();
        buffer(&file, 0..2 * MIB).await;
        node.set_link_rate(Some(MIB / 8));
        node.reset_connections(1.0);
        assert_same(&reader.read(MIB, 9).await.unwrap(), &pattern(0, MIB..MIB + 9));
        assert_eq!(reader.measure().await.unwrap().size, 2 * MIB);
    });
}

#[test]
fn a_create_waits_for_a_dead_holders_lease_and_its_claims_at_the_same_time() {
    with_two_clients(async |site, holder, _| {
        let _older_than_any_fellow_rank = open(&holder).await;
        sleep(LEASE_TIME).await;
        die_while_buffering(site, &holder, 0).await;
        let died = site.world.elapsed();
        open(&site.client("rerun").await).await;
        let took = site.world.elapsed() - died;
        assert!((LEASE_TIME - seconds(3)..LEASE_TIME + seconds(2)).contains(&took), "{took:?}");
    });
}

#[test]
#[should_panic(expected = "SI1: ")]
fn known_bug_si1_an_open_does_not_wait_for_a_holder_whose_lease_lapsed_long_ago() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        sleep(2 * LEASE_TIME).await;
        open(&site.client("third").await).await.measure().await.unwrap();
        let began = site.world.elapsed();
        open(&other).await.measure().await.unwrap();
        let took = site.world.elapsed() - began;
        assert!(took < seconds(2), "SI1: the open took {took:?}");
    });
}

#[test]
fn a_client_that_ends_during_an_outage_gives_its_buffered_bytes_up_at_the_deadline() {
    with_two_clients(async |site, _, other| {
        let hasty = site.client_with("hasty", Options { deadline: seconds(5), ..write_behind() }).await;
        let file = open(&hasty).await;
        buffer(&file, 0..MIB / 2).await;
        cut_off(site, "hasty", hasty.shutdown()).await;
        sleep(2 * LEASE_TIME).await;
        let reader = other.open_for(file.id(), Access::READ).await.unwrap();
        assert!(matches!(reader.read(MIB / 4, 1).await, Err(Error::ClaimLost(_))));
    });
}

#[test]
fn a_holder_whose_sessions_end_with_their_epoch_does_not_take_a_later_write_for_an_earlier_one() {
    scenario(async |site| {
        start(site, "2+2").await;
        let options = Options { trusts_clocks: false, ..write_behind() };
        let (file, rival) = (
            open(&site.client_with("virtual", options).await).await,
            open(&site.client("other").await).await,
        );
        buffer(&file, 0..MIB).await;
        // Its flush is still on its way when the rival's write is done.
        site.world.node("virtual").set_link_rate(Some(4 * MIB));
        let (mut end, fence) = (MIB, site.client("fencer").await);
        let writes = async {
            loop {
                let is_accepted = file.try_stream(end, b"x").unwrap();
                is_accepted.then_some(())?;
                end += 1;
                sleep(seconds(1) / 100).await;
            }
        };
        let groups = file.layout().groups.clone();
        let fencing = fence.meta().call(client::namespace::Fence { file: file.id(), groups });
        let (None::<()>, Ok(_)) = futures::join!(writes, fencing) else { panic!("no fence") };
        rival.write(end - 1, b"y").await.unwrap();
        file.sync().await.unwrap();
        assert_same(&rival.read(end - 1, 9).await.unwrap(), b"y");
    });
}

#[test]
fn a_rerun_of_many_short_runs_still_releases_the_claim_past_the_end() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, MIB).await;
        let rerun = open(&other).await;
        for run in 0..70 {
            rerun.write(2 * run, b"x").await.unwrap();
        }
        write(&rerun, 2, MIB..MIB + MIB / 2, MIB).await;
        rerun.sync().await.unwrap();
        assert_eq!(read_all(&rerun).await.len() as u64, MIB + MIB / 2);
    });
}

#[test]
fn a_holder_that_wakes_fenced_seeks_before_it_has_heard_of_the_fence() {
    with_two_clients(async |site, holder, other| {
        let (file, machine) = (open(&holder).await, site.world.node("holder"));
        let reader = holder.open_for(file.id(), Access::READ).await.unwrap();
        buffer(&file, 0..MIB / 2).await;
        machine.pause();
        other.open_truncated(file.id()).await.unwrap().write(MIB, b"data").await.unwrap();
        site.world.cut(&machine, &site.world.node("m0"));
        machine.resume();
        assert_eq!(reader.seek(Sought::Data, 0).await.unwrap(), (MIB + 4, MIB));
        assert!(file.has_streams());
    });
}
