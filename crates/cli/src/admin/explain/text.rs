//! A checkpoint and its diagnosis, for people.

use std::fmt::Write;
use std::iter::zip;
use std::time::{Duration, UNIX_EPOCH};

use protocol::Timestamp;
use protocol::timelines::{
    Activity, Calls, Checkpoint, NodeTimeline, SIZE_BOUNDS, Spread, Synchronous, Timeline,
};

use super::diagnosis::{Finding, describe, diagnose, name_of};
use crate::accounts::user_name;
use crate::admin::table::{bytes, rate, table, time};

/// Every stream begins with a few synchronous writes, so a reason is listed only if it has this share of the bytes.
const SYNCHRONOUS_SHARE_LISTED: f64 = 0.1;

pub fn date(time: Timestamp) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(time.0)).to_string()
}

fn speed(checkpoint: &Checkpoint) -> String {
    rate((checkpoint.writes.total().bytes as f64 / checkpoint.took().as_secs_f64().max(1e-6)) as u64)
}

fn job(checkpoint: &Checkpoint) -> String {
    if checkpoint.job.id.is_empty() { "-".to_owned() } else { fsck::escape(&checkpoint.job.id) }
}

/// One line for each.
pub fn list(checkpoints: &[(Checkpoint, String)]) -> String {
    let row = |(checkpoint, file): &(Checkpoint, String)| {
        let cause = diagnose(checkpoint).findings.first().map(|it| serde_json::json!(it.cause));
        [
            date(checkpoint.began),
            job(checkpoint),
            cause.as_ref().and_then(|it| it.as_str()).unwrap_or("-").replace('_', " "),
            checkpoint.node_count.to_string(),
            bytes(checkpoint.writes.total().bytes),
            time(checkpoint.took()),
            speed(checkpoint),
            file.clone(),
        ]
    };
    table(
        ["BEGAN", "JOB", "MAIN CAUSE", "NODES", "BYTES", "TOOK", "RATE", "FILE"],
        3,
        checkpoints.iter().map(row),
    )
}

pub fn whole(checkpoint: &Checkpoint, file: &str) -> String {
    let diagnosis = diagnose(checkpoint);
    let mut text = format!(
        "{file}\n{} by {} node{} in {} ({}), from {}; job {}, user {}\n",
        bytes(checkpoint.writes.total().bytes),
        checkpoint.node_count,
        if checkpoint.node_count == 1 { "" } else { "s" },
        time(checkpoint.took()),
        speed(checkpoint),
        date(checkpoint.began),
        job(checkpoint),
        user_name(checkpoint.job.uid),
    );
    for (nth, finding) in diagnosis.findings.iter().enumerate() {
        let lead = if nth == 0 { "Why: " } else { "Also:" };
        _ = write!(text, "\n{lead} {}\nDo:   {}\n", finding.evidence, finding.advice);
    }
    _ = write!(text, "\n{}\n{}\n{}", spreads(checkpoint), waits(checkpoint), sizes(checkpoint));
    let total = checkpoint.writes.total().bytes.max(1);
    for (reason, count) in zip(Synchronous::ALL, checkpoint.writes.synchronous) {
        let share = count as f64 / total as f64;
        if share >= SYNCHRONOUS_SHARE_LISTED {
            _ = writeln!(
                text,
                "{:.0}% of the bytes were written synchronously, because the writes {}.",
                100.0 * share,
                describe(reason).0
            );
        }
    }
    let row = |(node, finding): &(&NodeTimeline, Finding)| {
        [
            name_of(node, checkpoint),
            time(node.timeline.done().since(checkpoint.began)),
            finding.evidence.clone(),
        ]
    };
    if !diagnosis.stragglers.is_empty() {
        _ = write!(
            text,
            "\n{}",
            table(["LAST NODES", "DONE AT", "WHY"], 1, diagnosis.stragglers.iter().map(row))
        );
    }
    text
}

fn spreads(checkpoint: &Checkpoint) -> String {
    let row = |(name, spread): (&str, Spread)| {
        let [half, most, all] = spread.map(time);
        [name.to_owned(), half, most, all, String::new()]
    };
    let rows =
        [("opened", checkpoint.opened), ("written", checkpoint.written), ("closed", checkpoint.closed)];
    table(["NODES THAT HAD", "HALF", "90%", "ALL", ""], 1, rows.into_iter().map(row))
}

fn waits(checkpoint: &Checkpoint) -> String {
    let (nodes, names) =
        (&checkpoint.nodes, ["open", "lock", "truncate", "read, stat", "write", "fsync, close"]);
    let row = |name: &str, part: &dyn Fn(&Timeline) -> Duration| {
        let [middle, last] = [nodes.get(nodes.len().saturating_sub(1) / 2), nodes.last()]
            .map(|node| node.map(|node| part(&node.timeline)).unwrap_or_default());
        (!(middle + last).is_zero()).then(|| [name.to_owned(), time(middle), time(last), String::new()])
    };
    let calls = zip(names, Activity::ALL).map(|(name, activity)| row(name, &|it| it.time_in(activity)));
    let others = [
        row("no call", &|it| it.span().saturating_sub(it.time_in_calls())),
        row("mount starved meanwhile", &|it| it.starved),
    ];
    table(["TIME IN", "MEDIAN NODE", "LAST NODE", ""], 1, calls.chain(others).flatten())
}

fn sizes(checkpoint: &Checkpoint) -> String {
    let row = |(class, calls): (usize, &Calls)| {
        let size = |bound: u64| bytes(bound).replace(".00", "");
        let name = match SIZE_BOUNDS.get(class) {
            Some(&bound) => format!("under {}", size(bound)),
            None => format!("{} or more", size(SIZE_BOUNDS[class - 1])),
        };
        let mean = calls.time.div_f64(calls.count as f64);
        [name, calls.count.to_string(), bytes(calls.bytes), time(mean), time(calls.longest), String::new()]
    };
    let classes = checkpoint.writes.by_size.iter().enumerate().filter(|(_, calls)| calls.count > 0);
    table(["WRITES", "CALLS", "BYTES", "MEAN", "LONGEST", ""], 1, classes.map(row))
}
