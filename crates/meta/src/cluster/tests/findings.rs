use protocol::cluster::Traffic;

use super::Cluster;

fn usual() -> Traffic {
    writes(100, 10)
}

fn writes(count: u64, millis_each: u64) -> Traffic {
    let (written_bytes, write_micros) = (count << 17, count * millis_each * 1000);
    Traffic { writes: count, written_bytes, write_micros, ..Traffic::default() }
}

impl Cluster {
    /// Every server writes as usual, but for server 3. Gives the findings about slowness.
    fn write_for(&mut self, seconds: u32, odd_one: Traffic) -> Vec<String> {
        for _ in 0..seconds {
            (0..12).for_each(|id| {
                *self.traffic.entry(id).or_default() += if id == 3 { odd_one } else { usual() }
            });
            self.pass(1);
        }
        self.status().findings.into_iter().filter(|finding| finding.contains("slow")).collect()
    }
}

#[tokio::test]
async fn a_slow_disk_is_named_during_the_checkpoint_and_after_it_but_a_hiccup_is_not() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.write_for(1, writes(100, 900));
    assert_eq!(cluster.write_for(10, usual()), [""; 0]);

    let slow = cluster.write_for(8, writes(100, 400));
    assert!(matches!(&slow[..], [one] if one.contains("(host3) is slow: a write takes 400 ms")), "{slow:?}");
    let later = cluster.write_for(600, usual());
    assert!(matches!(&later[..], [one] if one.contains("(host3) was slow")), "{later:?}");
    assert_eq!(cluster.write_for(700, usual()), [""; 0]);
}

#[tokio::test]
async fn a_server_that_takes_in_little_is_named_only_if_it_is_missing_writes() {
    let mut cluster = Cluster::formatted(12).await;
    assert_eq!(cluster.write_for(8, writes(10, 10)), [""; 0]);
    cluster.lagging.insert(3);
    let slow = cluster.write_for(8, writes(10, 10));
    assert!(matches!(&slow[..], [one] if one.contains("(host3) is slow: it takes in 10%")), "{slow:?}");
}
