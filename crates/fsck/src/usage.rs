//! The usage counters. The metadata leader does the checking, because it alone can read them all at one instant.

use std::time::Duration;

use client::{Client, Result};
use protocol::namespace::{CheckUsage, GetPaths, Miscounts, ROOT, Recount, UsageCheck};

use crate::{Problem, Report};

const RECOUNT_POLL_PERIOD: Duration = Duration::from_millis(250);

/// Checks the counters alone.
pub async fn check_usage(client: &Client) -> Result<Report> {
    let ticket = client.host().random();
    let unchecked = |reason: &str| Ok(Report { usage_unchecked: Some(reason.into()), ..Report::default() });
    let Miscounts { count, mut examples } = loop {
        match client.ask(CheckUsage(ticket)).await? {
            UsageCheck::Running => {}
            UsageCheck::Counting => return unchecked("the files are still being counted"),
            UsageCheck::NoRoom => return unchecked("the metadata leader's disk is full"),
            UsageCheck::Done(wrong) => break wrong,
        }
    };
    let more = count.saturating_sub(examples.len() as u64);
    examples.extend((more > 0).then(|| format!("{more} more rows are wrong")));
    let problems = examples.into_iter().map(|detail| Problem::Miscounted { path: "/".into(), detail });
    Ok(Report { problems: problems.collect(), ..Report::default() })
}

/// Has the service count again, and waits until it has. The count goes on if this is dropped.
pub async fn recount(client: &Client) -> Result<()> {
    client.ask(Recount).await?;
    // A report of usage would also wait for files that cannot be measured while their servers are down.
    while client.ask(GetPaths { id: ROOT, directory: ROOT, from: Default::default() }).await?.is_counting {
        tokio::time::sleep(RECOUNT_POLL_PERIOD).await;
    }
    Ok(())
}
