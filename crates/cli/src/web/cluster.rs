//! The cluster's status as Prometheus metrics. `packaging/alerts.yml` is written against these.

use protocol::status::{Health, ServerState, ServerStatus, Status};

use super::metrics::Metrics;

/// With no status, the metadata service could not be reached.
pub fn metrics(status: Option<&Status>) -> Metrics {
    let mut metrics = Metrics::new();
    let health = status.map_or(Health::Unavailable, |status| status.health);
    let healths = [Health::Ok, Health::Degraded, Health::Unavailable];
    let by_state = healths.map(|state| (vec![("state", state.to_string())], f64::from(state == health)));
    metrics.gauges("health", "1 for the state that the cluster is in", by_state);
    if let Some(status) = status {
        add_totals(&mut metrics, status);
        add_servers(&mut metrics, &status.servers);
    }
    metrics
}

fn add_totals(metrics: &mut Metrics, status: &Status) {
    let (space, rebuild) = (status.space(), status.rebuild);
    metrics.gauge("groups", "Groups", status.groups as f64);
    metrics.gauge("degraded_groups", "Groups that await healing", status.degraded_groups as f64);
    metrics.gauge("unavailable_groups", "Groups that cannot be written", status.unavailable_groups as f64);
    metrics.gauge("used_bytes", "Disk space taken on all servers", space.used as f64);
    metrics.gauge("free_bytes", "Disk space left on all servers", space.free as f64);
    metrics.gauge("size_bytes", "The size of all the disks", space.total as f64);
    metrics.gauge("rebuild_remaining_bytes", "Bytes that await healing", rebuild.remaining_bytes as f64);
    metrics.gauge("rebuild_bytes_per_second", "Bytes healed in a second", rebuild.bytes_per_second as f64);
    metrics.gauge("voters", "Voters in the metadata service", status.voters.len() as f64);
    metrics.gauge("voters_whole", "1 if every voter answers and has caught up", status.voters_whole.into());
    metrics.gauge(
        "metadata_node_down",
        "1 if no metadata node can lead",
        status.lacks_metadata_node().into(),
    );
    let age = status.backup.as_ref().map_or(f64::INFINITY, |backup| backup.age_seconds as f64);
    metrics.gauge(
        "backup_age_seconds",
        "The age of the newest automatic backup; infinite if this leader has none",
        age,
    );
}

fn add_servers(metrics: &mut Metrics, servers: &[ServerStatus]) {
    let mut each = |name, help, value: fn(&ServerStatus) -> f64| {
        let labels = |server: &ServerStatus| {
            let domain = server.domain.clone();
            vec![("server", server.id.to_string()), ("address", server.address.clone()), ("domain", domain)]
        };
        metrics.gauges(name, help, servers.iter().map(|server| (labels(server), value(server))));
    };
    each("server_down", "1 if it has seats and does not answer, or runs but cannot be reached", |server| {
        matches!(server.state, ServerState::Down | ServerState::Unreachable).into()
    });
    each("server_replaced", "1 if others have its seats", |server| {
        (server.state == ServerState::Replaced).into()
    });
    each("server_awaited", "1 if a group waits for its return or its removal", |server| {
        server.awaited.into()
    });
    each("server_maintenance", "1 during its planned stop", |server| {
        server.maintenance_seconds.is_some().into()
    });
    each("server_hung", "1 if its disk has stopped answering", |server| server.hung.into());
    each("server_slow", "1 if it is far behind its peers", |server| server.slow.into());
    each("server_seats", "The groups that it is in", |server| server.seats as f64);
    each("server_full_ratio", "How full its disk is", |server| server.space.percent_full() as f64 / 100.0);
    each("server_wanted_bytes", "Bytes that it lacks", |server| server.wanted_bytes as f64);
    each("server_damaged_fragments", "Damaged fragments that await healing", |server| {
        server.damaged_fragments as f64
    });
    each("server_unreadable_fragments", "Fragments that its disk could not read in this run", |server| {
        server.traffic.unreadable as f64
    });
    each("server_rotten_fragments", "Damaged fragments found in this run", |server| {
        server.traffic.rotten as f64
    });
}
