//! Prometheus metrics. Each daemon keeps plain counters of its own, and a scrape copies them into a registry.

use std::sync::atomic::AtomicU64;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::cluster::{Space, Traffic};

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub type Labels = Vec<(&'static str, String)>;

/// One scrape. Every name gets the prefix `stripeline_`, and every counter the suffix `_total`.
pub struct Metrics(Registry);

impl Metrics {
    pub fn new() -> Self {
        Self(Registry::with_prefix("stripeline"))
    }

    /// What every daemon reports.
    pub fn of_this_process() -> Self {
        let mut metrics = Self::new();
        let version = vec![
            ("version", env!("CARGO_PKG_VERSION").to_owned()),
            ("commit", env!("STRIPELINE_COMMIT").to_owned()),
        ];
        metrics.gauges("build", "The version that runs", [(version, 1.0)]);
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
        let pages = statm.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).unwrap_or(0);
        metrics.gauge("resident_bytes", "Memory in use", (pages * rustix::param::page_size()) as f64);
        metrics.0.register("stage_seconds", "How long each stage of a write, a read or an open took", Stages);
        metrics
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.gauges(name, help, [(Labels::new(), value)]);
    }

    pub fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.counters(name, help, [(Labels::new(), value)]);
    }

    pub fn gauges(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        values.into_iter().for_each(|(labels, value)| _ = family.get_or_create(&escaped(labels)).set(value));
        self.0.register(name, help, family);
    }

    pub fn counters(&mut self, name: &str, help: &str, values: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Counter<f64, AtomicU64>>::default();
        values
            .into_iter()
            .for_each(|(labels, value)| _ = family.get_or_create(&escaped(labels)).inc_by(value));
        self.0.register(name, help, family);
    }

    /// What a metadata node or a storage server reports.
    pub fn add_node(&mut self, counters: node::Counters) {
        let by_kind = counters.requests.into_iter().map(|(kind, count)| (vec![("kind", kind)], count as f64));
        self.counters("meta_requests", "Metadata requests that this node has served as leader", by_kind);
        if let Some((traffic, space)) = counters.store {
            self.add_store(&traffic, &space);
        }
    }

    fn add_store(&mut self, traffic: &Traffic, space: &Space) {
        let seconds = |micros: u64| micros as f64 / 1e6;
        self.counter("store_writes", "Fragments stored for clients", traffic.writes as f64);
        self.counter("store_written_bytes", "Bytes stored for clients", traffic.written_bytes as f64);
        self.counter("store_write_seconds", "Time spent on them", seconds(traffic.write_micros));
        self.counter("store_reads", "Reads served to clients", traffic.reads as f64);
        self.counter("store_read_bytes", "Bytes read for clients", traffic.read_bytes as f64);
        self.counter("store_read_seconds", "Time spent on them", seconds(traffic.read_micros));
        self.counter("store_healed_bytes", "Bytes healed", traffic.healed_bytes as f64);
        self.counter(
            "store_rotten_fragments",
            "Fragments that failed their checksums",
            traffic.rotten as f64,
        );
        self.counter("store_compactions", "Chunks compacted", traffic.compactions as f64);
        self.gauge("store_used_bytes", "Disk space taken", space.used as f64);
        self.gauge("store_free_bytes", "Disk space left", space.free as f64);
        self.gauge("store_size_bytes", "The size of the disk", space.total as f64);
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0).expect("a string has room");
        text
    }
}

/// A histogram for each stage that this process has been through.
#[derive(Debug)]
struct Stages;

impl EncodeMetric for Stages {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        let all = timing::Stage::ALL.iter().map(|stage| (stage.name(), stage.times()));
        for (name, times) in all.filter(|(_, times)| times.count() > 0) {
            let seconds =
                |bound: Option<std::time::Duration>| bound.map_or(f64::INFINITY, |it| it.as_secs_f64());
            let buckets = Vec::from_iter(times.buckets.iter().map(|&(bound, count)| (seconds(bound), count)));
            let (labels, sum) = ([("stage", name)], times.total.as_secs_f64());
            encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                sum,
                times.count(),
                &buckets,
                None,
            )?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// The encoder writes a label's value as it is, and a domain's name can be anything.
fn escaped(labels: Labels) -> Labels {
    labels.into_iter().map(|(name, value)| (name, value.replace(['"', '\\', '\n'], "_"))).collect()
}
