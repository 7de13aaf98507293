//! Turns a run's `tracing` events into a trace that can be read, and counts the rare ones.
//!
//! One subscriber serves the whole process, and each thread has its own run. Unless a trace is wanted,
//! only events with a `rare` field cost anything.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use std::sync::{Arc, Once};

use cue::Cue;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tracing::field::{Field, Visit};
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};

/// Which events a run prints, each with its simulated time and its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tracing {
    /// None.
    #[default]
    Off,
    /// Our own down to `debug`, and libraries' warnings.
    Debug,
    /// All our own, and libraries' down to `info`.
    Everything,
}

struct Log {
    start: Instant,
    rare: BTreeMap<Cue, u64>,
    /// Those who wait for a rare event, to be told which machine logged it.
    waiting: Vec<(Cue, oneshot::Sender<Option<Arc<str>>>)>,
}

thread_local! {
    static TRACING: Cell<Tracing> = const { Cell::new(Tracing::Off) };
    static LOG: RefCell<Option<Log>> = const { RefCell::new(None) };
    static SPEAKER: RefCell<Option<Arc<str>>> = const { RefCell::new(None) };
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

pub(crate) fn begin(tracing: Tracing) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        // A test that has a subscriber of its own keeps it.
        drop(tracing::subscriber::set_global_default(Tracer));
        catch_panics();
    });
    TRACING.set(tracing);
    LOG.set(Some(Log { start: Instant::now(), rare: BTreeMap::new(), waiting: Vec::new() }));
}

pub(crate) fn end() -> BTreeMap<Cue, u64> {
    TRACING.set(Tracing::Off);
    LOG.take().map(|log| log.rare).unwrap_or_default()
}

pub(crate) fn count_rare(path: Cue) -> u64 {
    LOG.with_borrow(|log| log.as_ref()?.rare.get(&path).copied()).unwrap_or(0)
}

/// Resolves when a rare event is next logged, with the name of the machine that logged it.
pub(crate) async fn next_rare(path: Cue) -> Option<Arc<str>> {
    let (tell, told) = oneshot::channel();
    LOG.with_borrow_mut(|log| log.as_mut().map(|log| log.waiting.push((path, tell))));
    told.await.ok()?
}

/// Puts a machine's name on the events that `work` logs.
pub(crate) fn speaking<T>(name: &Arc<str>, work: impl FnOnce() -> T) -> T {
    SPEAKER.set(Some(name.clone()));
    let result = work();
    SPEAKER.set(None);
    result
}

/// The message and place of this thread's last panic.
pub(crate) fn last_panic() -> String {
    LAST_PANIC.take()
}

fn catch_panics() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        LAST_PANIC.set(panic.to_string().replace('\n', " "));
        if TRACING.get() != Tracing::Off || LOG.with_borrow(Option::is_none) {
            print(panic);
        }
    }));
}

struct Tracer;

fn is_rare(metadata: &Metadata<'_>) -> bool {
    metadata.fields().field("rare").is_some()
}

fn shows(tracing: Tracing, metadata: &Metadata<'_>) -> bool {
    let least = match (tracing, metadata.target().starts_with("stripeline")) {
        (Tracing::Off, _) => return false,
        (Tracing::Debug, true) => Level::DEBUG,
        (Tracing::Debug, false) => Level::WARN,
        (Tracing::Everything, true) => Level::TRACE,
        (Tracing::Everything, false) => Level::INFO,
    };
    metadata.is_event() && *metadata.level() <= least
}

impl Subscriber for Tracer {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        if is_rare(metadata) {
            Interest::always()
        } else if shows(Tracing::Everything, metadata) {
            Interest::sometimes()
        } else {
            Interest::never()
        }
    }

    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        shows(TRACING.get(), metadata)
    }

    fn event(&self, event: &Event<'_>) {
        let is_traced = TRACING.get() != Tracing::Off;
        let mut line = Line { text: is_traced.then(String::new), rare: None };
        event.record(&mut line);
        LOG.with_borrow_mut(|log| {
            let Some(log) = log else { return };
            if let Some(path) = line.rare {
                for (_, tell) in log.waiting.extract_if(.., |(awaited, _)| *awaited == path) {
                    drop(tell.send(SPEAKER.with_borrow(Clone::clone)));
                }
                *log.rare.entry(path).or_default() += 1;
            }
            let Some(text) = line.text else { return };
            let speaker = SPEAKER.with_borrow(|name| name.clone().unwrap_or_else(|| "*".into()));
            let module = event.metadata().target().trim_start_matches("stripeline_");
            println!("{:9.3} {speaker:<8} {module}:{text}", log.start.elapsed().as_secs_f64());
        });
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}

struct Line {
    text: Option<String>,
    rare: Option<Cue>,
}

impl Visit for Line {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == "rare" {
            let cue = Cue::ALL.iter().find(|cue| cue.text() == value);
            self.rare = Some(*cue.unwrap_or_else(|| panic!("add {value:?} to the cues")));
        }
        self.record_debug(field, &format_args!("{value}"));
    }

    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        let Some(text) = &mut self.text else { return };
        let written = match field.name() {
            "message" => write!(text, " {value:?}"),
            "rare" => write!(text, " [{value:?}]"),
            name => write!(text, " {name}={value:?}"),
        };
        written.expect("a string takes any text");
    }
}
