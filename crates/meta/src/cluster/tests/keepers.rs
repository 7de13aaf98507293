use std::collections::BTreeSet;
use std::sync::Arc;

use layout::Code;
use protocol::ServerId;

use super::Cluster;
use crate::cluster::rollback::keepers::advise;

/// The domains of the first server's keepers, given one letter for each server's.
async fn domains_of_keepers(domains: &str) -> String {
    let mut survey = Cluster::with_code(domains.len() as u64, Code::COPIES).await.survey();
    for (server, domain) in
        Arc::get_mut(&mut survey.roster).unwrap().servers.values_mut().zip(domains.chars())
    {
        server.domain = domain.into();
    }
    let chosen = advise(&survey, ServerId(0), &BTreeSet::new()).chosen;
    assert!(!chosen.contains(&ServerId(0)));
    chosen.iter().map(|id| survey.roster.servers[id].domain.as_str()).collect()
}

#[tokio::test]
async fn two_keepers_share_a_failure_domain_only_if_there_is_no_other_fourth() {
    assert_eq!(domains_of_keepers("abcd").await, "bcd");
    assert_eq!(domains_of_keepers("aabbccddee").await, "bcde");
    assert_eq!(domains_of_keepers("abbbccddaa").await, "bcda");
    assert_eq!(domains_of_keepers("abbccd").await, "bbcd");
}
