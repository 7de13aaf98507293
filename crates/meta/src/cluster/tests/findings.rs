use protocol::ServerId;
use protocol::cluster::{Retire, Retirement, Traffic};

use super::super::retire;
use super::Cluster;

fn usual() -> Traffic {
    writes(100, 10)
}

fn writes(count: u64, millis_each: u64) -> Traffic {
    let (written_bytes, write_micros) = (count << 17, count * millis_each * 1000);
    Traffic { writes: count, written_bytes, write_micros, ..Traffic::default() }
}

impl Cluster {
    fn findings_about(&mut self, server: u64) -> String {
        let name = format!("(host{server})");
        Vec::from_iter(self.status().findings.into_iter().filter(|it| it.contains(&name))).join("\n")
    }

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

#[tokio::test]
async fn a_replacement_is_announced_only_if_it_will_come() {
    for (servers, down, will_come) in [(12, 1, true), (12, 5, false), (10, 1, false)] {
        let mut cluster = Cluster::with_code(servers, "8+2".parse().unwrap()).await;
        cluster.stop(0..down);
        cluster.pass(8);
        let finding = cluster.findings_about(0);
        assert!(finding.contains("has not answered for 8 s"), "{finding}");
        assert_eq!(finding.contains("will be replaced within"), will_come, "{finding}");
        cluster.pass(100);
        assert_eq!(cluster.seats(0) == 0, will_come);
    }
}

#[tokio::test]
async fn a_server_that_was_forced_out_is_listed_as_removed() {
    for (servers, outlook) in [(10, "its seats are rebuilt once"), (12, "it leaves the list once")] {
        let mut cluster = Cluster::with_code(servers, "8+2".parse().unwrap()).await;
        cluster.lagging.extend(0..servers);
        cluster.stop([0]);
        cluster.pass(8);
        let request = Retire { server: ServerId(0), how: Retirement::Force };
        cluster.apply(retire::decide(&cluster.survey(), &request).unwrap());
        cluster.pass(8);
        let finding = cluster.findings_about(0);
        assert!(finding.contains(&format!("has been removed; {outlook}")), "{finding}");
        assert!(cluster.status().servers.iter().all(|it| it.removed == (it.id == ServerId(0))));
    }
}

#[tokio::test]
async fn a_new_leader_gives_a_silent_server_one_more_grace_and_does_not_say_when_it_stopped() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([0]);
    cluster.pass(50);
    cluster.change_leader();
    cluster.pass(20);
    let finding = cluster.findings_about(0);
    assert!(finding.ends_with("for at least 20 s; it will be replaced within 41 s"), "{finding}");
    cluster.pass(41);
    assert_eq!(cluster.seats(0), 0);
}
