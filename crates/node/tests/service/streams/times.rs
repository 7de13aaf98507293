//! The mtime of a file that has buffered writes.

use client::namespace::{Changes, SetTime};

use super::*;

#[test]
fn each_buffered_write_moves_the_mtime_on_every_node_and_its_flush_does_not() {
    with_two_clients(async |_, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB / 2).await;
        let mut last = other.stat(file.id()).await.unwrap().mtime;
        for offset in (MIB / 2..).step_by(CALL as usize).take(3) {
            sleep(seconds(1) / 10).await;
            assert_eq!(write(&file, 0, offset..offset + CALL, CALL).await, 1);
            let seen = other.stat(file.id()).await.unwrap().mtime;
            assert!(seen > last);
            assert_eq!(holder.stat(file.id()).await.unwrap().mtime, seen);
            last = seen;
        }
        sleep(seconds(1)).await;
        file.sync().await.unwrap();
        let id = file.id();
        assert_eq!(other.stat(id).await.unwrap().mtime, last);
        drop(file);
        sleep(seconds(1)).await;
        assert_eq!(other.stat(id).await.unwrap().mtime, last);
    });
}

#[test]
fn a_buffered_write_before_the_end_moves_the_mtime_on_its_own_node_at_once() {
    with_two_clients(async |_, holder, other| {
        let file = open(&holder).await;
        other.truncate(file.id(), 64 * MIB).await.unwrap();
        buffer(&file, 0..MIB / 2).await;
        let before = holder.stat(file.id()).await.unwrap().mtime;
        sleep(seconds(1) / 10).await;
        assert_eq!(write(&file, 0, MIB / 2..MIB / 2 + CALL, CALL).await, 1);
        let after = holder.stat(file.id()).await.unwrap().mtime;
        assert!(after > before);
        file.sync().await.unwrap();
        assert_eq!(other.stat(file.id()).await.unwrap().mtime, after);
    });
}

#[test]
fn a_time_that_another_node_sets_is_not_replaced_by_earlier_buffered_writes() {
    with_two_clients(async |_, holder, other| {
        let (file, time) = (open(&holder).await, protocol::Timestamp(1_000_000_000).into());
        other.truncate(file.id(), 8 * MIB).await.unwrap();
        buffer(&file, 0..MIB / 2).await;
        let changes = Changes { mtime: Some(SetTime::At(time)), ..Changes::default() };
        other.set_attributes(file.id(), changes).await.unwrap();
        file.sync().await.unwrap();
        assert_eq!(other.stat(file.id()).await.unwrap().mtime, time);
    });
}

#[test]
fn a_time_that_is_set_while_the_holder_is_silent_outranks_its_earlier_writes_and_not_its_later_ones() {
    with_two_clients(async |site, holder, other| {
        let (file, time) = (open(&holder).await, protocol::Timestamp(1_000_000_000).into());
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        let changes = Changes { mtime: Some(SetTime::At(time)), ..Changes::default() };
        other.set_attributes(file.id(), changes).await.unwrap();
        site.world.node("holder").resume();
        file.sync().await.unwrap();
        for client in [&other, &holder] {
            assert_eq!(client.stat(file.id()).await.unwrap().mtime, time);
        }
        write(&file, 0, MIB / 2..MIB, CALL).await;
        assert!(other.stat(file.id()).await.unwrap().mtime > time);
    });
}
