//! A caller can wait for a stream's room before it has the next write's bytes.

use futures::FutureExt;

use super::{MIB, assert_same, open, pattern, read_all, start, write, write_behind};
use crate::site::scenario;

#[test]
fn a_writer_is_told_to_wait_only_when_its_next_write_would_find_no_room() {
    scenario(async |site| {
        start(site, "2+2").await;
        let file = open(&site.client_with("holder", write_behind()).await).await;
        site.world.node("holder").set_link_rate(Some(32 * MIB));
        let (mut end, mut waits) = (2 * MIB, 0);
        write(&file, 0, 0..end, MIB).await;
        while waits < 2 {
            let (room, bytes) = (file.await_stream_room(end), pattern(0, end..end + MIB));
            if let Some(mut room) = room.map(Box::pin) {
                assert!(!file.try_stream(end, &bytes).unwrap() && (&mut room).now_or_never().is_none());
                room.await;
                waits += 1;
            } else {
                assert!(file.stream(end, &bytes).await.unwrap());
                end += MIB;
            }
            assert!(end < 256 * MIB, "it has never had to wait");
        }
        file.sync().await.unwrap();
        assert!(file.await_stream_room(end).is_none());
        assert_same(&read_all(&file).await, &pattern(0, 0..end));
    });
}
