//! Appends to a file that ends in a silent holder's claim.

use client::Error;
use client::namespace::LEASE_TIME;
use protocol::FileId;

use super::faults::die_while_buffering;
use super::*;

const LINE: &[u8] = b"one more line";

/// As a shell's `>>` does. Such an open waits for nobody, and fences nobody.
async fn open_to_append(client: &Client, id: FileId) -> Handle {
    client::opening(true, client.open_for(id, Access::WRITE)).await.unwrap()
}

async fn assert_unwritten(file: &Handle, gap: Range<u64>) {
    for byte in [gap.start, gap.start.midpoint(gap.end), gap.end - 1] {
        let read = file.read(byte, 1).await;
        assert!(matches!(read, Err(Error::Unwritten(_))), "{byte}: {read:?}");
    }
    assert_same(&file.read(gap.end, 99).await.unwrap(), LINE);
}

#[test]
fn an_append_waits_for_a_paused_holder_and_goes_directly_after_its_bytes() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        let resume = async {
            sleep(LEASE_TIME - seconds(3)).await;
            site.world.node("holder").resume();
        };
        let append = async { open_to_append(&other, file.id()).await.append(LINE).await.unwrap() };
        assert_eq!(futures::join!(append, resume).0, MIB / 2);
        file.sync().await.unwrap();
        assert_same(&read_all(&file).await, &[&pattern(0, 0..MIB / 2), LINE].concat());
    });
}

#[test]
fn a_holder_that_returns_after_an_append_stores_its_writes_and_leaves_no_zeros() {
    with_two_clients(async |site, holder, other| {
        let (file, end) = (open(&holder).await, 3 * MIB + CALL);
        write(&file, 0, 0..end, CALL).await;
        sleep(seconds(1)).await;
        site.world.node("holder").pause();
        let placed = open_to_append(&other, file.id()).await.append(LINE).await.unwrap();
        assert!(placed > 4 * MIB, "the next chunk was claimed too");
        site.world.node("holder").resume();
        file.sync().await.unwrap();
        assert_same(&file.read(0, end as usize).await.unwrap(), &pattern(0, 0..end));
        assert_unwritten(&file, end..placed).await;

        other.truncate(file.id(), end).await.unwrap();
        assert_eq!(file.append(LINE).await.unwrap(), end);
        other.truncate(file.id(), placed).await.unwrap();
        assert_same(&file.read(placed - 1, 1).await.unwrap(), &[0]);
        assert_eq!(check(site).await.problems, []);
    });
}

#[test]
fn an_append_outwaits_a_dead_holder_once_and_no_rerun_turns_the_gap_into_zeros() {
    for only_appends in [true, false] {
        with_two_clients(async |site, holder, other| {
            let id = die_while_buffering(site, &holder, 0).await.id();
            let died = site.world.elapsed();
            let log = if only_appends { open_to_append(&other, id).await } else { open(&other).await };
            let placed = log.append(LINE).await.unwrap();
            assert!(placed >= MIB / 2);
            assert_eq!(log.append(LINE).await.unwrap(), placed + LINE.len() as u64);
            // Times are simulated. An open that fences has waited for the lease itself.
            let limit = if only_appends { seconds(20) } else { seconds(25) };
            assert!(site.world.elapsed() - died < limit, "{:?}", site.world.elapsed() - died);
            other.truncate(id, placed + LINE.len() as u64).await.unwrap();
            drop(log);

            let rerun = open(&site.client_with("third", write_behind()).await).await;
            write(&rerun, 0, 0..MIB / 4, MIB).await;
            rerun.sync().await.unwrap();
            assert!(rerun.read(MIB / 4, 1).await.is_err() && rerun.read(placed - 1, 1).await.is_err());
        });
    }
}

#[test]
#[should_panic(expected = "LC2: ")]
fn known_bug_lc2_a_file_that_can_be_renamed_after_an_append_can_be_read() {
    with_two_clients(async |site, holder, other| {
        let id = die_while_buffering(site, &holder, 0).await.id();
        open_to_append(&other, id).await.append(LINE).await.unwrap();
        let rerun = open(&site.client_with("third", write_behind()).await).await;
        write(&rerun, 2, 0..MIB / 2, MIB).await;
        rerun.sync().await.unwrap();
        if other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.is_ok() {
            let read = rerun.read(MIB / 2, 1).await;
            assert!(!matches!(read, Err(Error::Unwritten(_))), "LC2: a file with a gap was published");
            read.unwrap();
        }
    });
}
