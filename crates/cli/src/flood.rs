//! An experiment: sends one server as many fragments as it takes, and reads them back. `stripeline flood GIB WRITERS`.
//! No other member gets the records, so the cluster is of no use afterwards.

use std::time::Instant;

use client::{MetaLink, Options, Servers};
use host::Host;
use layout::{Chunk, Stripe};
use protocol::store::{Lookup, Priority, Write};
use protocol::{FileId, GroupId, Header, Mark, Seat, Version};

#[allow(clippy::unwrap_used)]
pub fn run(gib: u64, fragment: u32) {
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let key = std::fs::read_to_string(std::env::var("STRIPELINE_KEY").unwrap()).unwrap();
    let key = transport::ClusterKey::from_hex(key.trim()).unwrap();
    let target = std::env::var("TARGET").unwrap();
    runtime.block_on(async {
        let host = Host::real();
        let meta = MetaLink::new(&host, vec![std::env::var("STRIPELINE_META").unwrap()], key.clone());
        let links = Vec::from_iter((0..16).map(|_| Servers::new(&host, key.clone().into(), Options::default())));
        links[0].fetch_all(&meta).await.unwrap();
        let seats = Vec::from_iter((0..64).filter_map(|id| links[0].group(GroupId(id))).filter_map(|group| {
            Some((Seat(group.members.iter().position(|it| it.address == target)? as u8), group))
        }));
        let calls = (gib << 30) / u64::from(fragment) / 128;
        for is_write in [true, false] {
            let began = Instant::now();
            let ranks = Vec::from_iter((0..128u64).map(|rank| {
                let (servers, (seat, group)) = (links[rank as usize % 16].clone(), seats[rank as usize % seats.len()].clone());
                host.spawn(async move {
                    let length = fragment * group.code.k() as u32;
                    let stripe = |start| Stripe { code: group.code, chunk: Chunk { start, unit: 4096, rotation: seat.0 }, range: 0..length, salt: 1 };
                    let data = Vec::from_iter((0..length).map(|at| (at.wrapping_mul(0x9e37_79b1) >> 13) as u8));
                    let (sealed, mut marks) = (stripe(0).encode(&data).swap_remove(seat.index()), Vec::new());
                    for call in 0..calls {
                        let (file, start) = (FileId(77), (rank * calls + call) << 22);
                        if is_write {
                            let version = Version { counter: 1 + call, ..Version::default() };
                            let header = Header { file, user: 0, version, epoch: group.epoch, time: Default::default(), stripe: stripe(start), compacted: false };
                            let mark = Mark { group: group.id, header: header.clone(), holders: group.code.seats().collect(), receipts: Default::default() };
                            let write = Write { group: group.id, header, priority: Priority::Client, marks: std::mem::replace(&mut marks, vec![mark]) };
                            servers.ask(&group, seat, write, sealed.clone()).await.unwrap();
                        } else if call + 1 < calls {
                            let lookup = Lookup { at: group.at(), file, chunk: start, range: 0..length, columns: [seat].into_iter().collect(), floor: None, lease: None };
                            assert!(servers.ask(&group, seat, lookup, Default::default()).await.unwrap().1 == sealed);
                        }
                    }
                })
            }));
            for rank in ranks {
                rank.await;
            }
            print!("{:.0} ", (gib << 10) as f64 / began.elapsed().as_secs_f64());
        }
    });
}
