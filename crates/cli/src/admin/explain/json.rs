//! A checkpoint and its diagnosis, for scripts and for the status page. Times are in seconds, and points in time count from the
//! checkpoint's first open.

use std::iter::zip;
use std::time::Duration;

use protocol::timelines::{
    Activity, Calls, Checkpoint, FragmentTimes, NodeTimeline, SIZE_BOUNDS, Spread, Synchronous,
};
use serde::Serialize;
use serde_json::{Value, json};

use super::diagnosis::{Finding, diagnose, name_of};
use super::text::date;

fn seconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e6
}

/// An object whose keys are the names of an enum's variants.
fn by_name<K: Serialize, V: Serialize>(pairs: impl Iterator<Item = (K, V)>) -> Value {
    pairs.filter_map(|(key, value)| Some((json!(key).as_str()?.to_owned(), json!(value)))).collect()
}

/// What anyone may see. It has nothing of the user, the job, the file, or the program's calls.
pub fn public(checkpoint: &Checkpoint) -> Value {
    let spread = |spread: Spread| by_name(zip(["half", "p90", "all"], spread.map(seconds)));
    let node = |NodeTimeline { timeline, .. }: &NodeTimeline, name| {
        let points = [timeline.began, timeline.opened, timeline.written, timeline.closed];
        let [began, opened, written, closed] = points.map(|point| seconds(point.since(checkpoint.began)));
        json!({ "name": name, "began": began, "opened": opened, "written": written, "closed": closed, "starved": seconds(timeline.starved) })
    };
    let main = diagnose(checkpoint).findings.into_iter().next();
    json!({
        "began": date(checkpoint.began),
        "seconds": seconds(checkpoint.took()),
        "bytes": checkpoint.writes.total().bytes,
        "node_count": checkpoint.node_count,
        "opened": spread(checkpoint.opened),
        "written": spread(checkpoint.written),
        "closed": spread(checkpoint.closed),
        "cause": main.as_ref().map(|it| it.cause),
        "server": main.and_then(|it| it.server),
        "nodes": Vec::from_iter(checkpoint.nodes.iter().map(|it| node(it, name_of(it, checkpoint)))),
    })
}

pub fn whole(checkpoint: &Checkpoint, path: Option<&str>) -> Value {
    let (mut value, diagnosis) = (public(checkpoint), diagnose(checkpoint));
    value["job"] = json!((!checkpoint.job.id.is_empty()).then(|| fsck::escape(&checkpoint.job.id)));
    value["uid"] = json!(checkpoint.job.uid);
    value["inode"] = json!(checkpoint.file);
    value["path"] = json!(path);
    value["findings"] = diagnosis.findings.iter().map(finding).collect();
    let straggler = |(node, why): &(&NodeTimeline, Finding)| json!({ "name": name_of(node, checkpoint), "mount": node.mount.to_string(), "finding": finding(why) });
    value["last_nodes"] = diagnosis.stragglers.iter().map(straggler).collect();
    value["writes"] = checkpoint.writes.by_size.iter().enumerate().map(size_class).collect();
    value["synchronous_bytes"] = by_name(zip(Synchronous::ALL, checkpoint.writes.synchronous));
    for (nth, NodeTimeline { mount, timeline, .. }) in checkpoint.nodes.iter().enumerate() {
        let node = &mut value["nodes"][nth];
        node["mount"] = json!(mount.to_string());
        node["bytes"] = json!(timeline.writes.total().bytes);
        node["time_in"] = by_name(zip(Activity::ALL, timeline.waited.map(seconds)));
        node["median_server"] = server(None, &timeline.usual_server);
        node["slowest_servers"] =
            timeline.slowest_servers.iter().map(|(address, times)| server(Some(address), times)).collect();
    }
    value
}

fn finding(Finding { cause, cost, server, evidence, advice }: &Finding) -> Value {
    json!({ "cause": cause, "seconds": seconds(*cost), "server": server, "evidence": evidence, "advice": advice })
}

fn size_class((class, calls): (usize, &Calls)) -> Value {
    json!({
        "below_bytes": SIZE_BOUNDS.get(class),
        "calls": calls.count,
        "bytes": calls.bytes,
        "seconds": seconds(calls.time),
        "longest": seconds(calls.longest),
    })
}

fn server(address: Option<&str>, times: &FragmentTimes) -> Value {
    json!({
        "address": address,
        "fragments": times.count,
        "acknowledged": times.acknowledged,
        "round_trip": seconds(times.round_trip),
        "in_server": seconds(times.in_server),
        "on_disk": seconds(times.on_disk),
    })
}
