//! Short streams in a cluster so busy that each rank has half a MiB a second, as one of 16,384 does.

use client::namespace::{Changes, Credentials};
use client::{Handle, Options};
use cue::Cue;
use futures::future::join_all;
use protocol::cluster::GetStatus;
use tokio::time::{Instant, sleep};

use super::{CALL, MIB, WARM_UP, buffer, open, start, with_two_clients, write, write_behind};
use crate::checks::check;
use crate::site::{scenario, scenario_without_relays, seconds};

#[test]
fn slow_slabs_claim_nothing_of_a_late_neighbours_and_no_write_waits_for_a_whole_record() {
    const RANKS: u64 = 8;
    const SLAB: u64 = 16 * MIB;
    scenario_without_relays(async |site| {
        start(site, "8+2").await;
        let node = site.client_with("node", write_behind()).await;
        let files = join_all((0..RANKS).map(|_| open(&node))).await;
        site.world.node("node").set_link_rate(Some(RANKS * MIB / 2 * 10 / 8));
        let bytes = vec![1; MIB as usize];
        let rank = async |(rank, file): (u64, &Handle)| {
            sleep(seconds(rank % 2 * 4)).await;
            let (start, mut longest) = ((4 << 30) + rank * SLAB, seconds(0));
            file.write(start, &bytes).await.unwrap();
            for offset in (start + MIB..start + SLAB).step_by(MIB as usize) {
                let began = Instant::now();
                assert!(file.stream(offset, &bytes).await.unwrap(), "at {offset}");
                longest = longest.max(began.elapsed());
            }
            file.sync().await.unwrap();
            longest
        };
        let longest = join_all((0..).zip(&files).map(rank)).await.into_iter().max().unwrap();
        assert!(longest < seconds(6), "a write waited for {longest:?} of simulated time");
        assert_eq!(site.world.count_rare(Cue::OfferDeclined), 0);
    });
}

#[test]
fn a_stream_outlasts_renewals_that_are_late_while_nobody_wants_its_bytes() {
    with_two_clients(async |site, holder, _| {
        let (file, machine) = (open(&holder).await, site.world.node("holder"));
        buffer(&file, 0..MIB / 2).await;
        let servers = || site.nodes.keys().map(|name| site.world.node(name));
        servers().for_each(|server| site.world.cut(&machine, &server));
        let mend = async {
            // That is longer than a member holds a renewal back and then waits for the next.
            sleep(seconds(9) / 2).await;
            servers().for_each(|server| site.world.mend(&machine, &server));
        };
        let writes = async {
            for offset in (MIB / 2..MIB / 2 + 4 * CALL).step_by(CALL as usize) {
                sleep(seconds(1) / 2).await;
                write(&file, 0, offset..offset + CALL, CALL).await;
            }
        };
        futures::join!(mend, writes);
        file.sync().await.unwrap();
        assert_eq!(check(site).await.records, WARM_UP / CALL + 1);
    });
}

#[test]
fn a_claim_takes_its_own_users_turn_at_the_servers() {
    scenario(async |site| {
        start(site, "8+2").await;
        let node = site.client_with("node", Options { trusts_clocks: false, ..write_behind() }).await;
        let id = open(&node).await.id();
        node.set_attributes(id, Changes { mode: Some(0o666), ..Changes::default() }).await.unwrap();
        let file = node.as_user(Credentials { uid: 1000, ..Credentials::ROOT }).open(id).await.unwrap();
        // Each call claims its own bytes, and status forgets the open meanwhile.
        for nth in 0..30 {
            write(&file, 0, nth * MIB / 2..nth * MIB / 2 + MIB / 4, MIB).await;
            sleep(seconds(1)).await;
        }
        let users = node.meta().call(GetStatus).await.unwrap().users;
        let in_file = users.iter().filter(|user| user.file == Some(id)).map(|user| user.uid);
        assert_eq!(Vec::from_iter(in_file), [1000]);
    });
}
