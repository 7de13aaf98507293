//! A hearing: every story and contest runs on a cluster, while a test breaks it.
//!
//! Each act is judged as it returns, and goes in the record. No error is excused.

use std::fmt::Write;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use harness::{Node, Plan, wait_until};
use soak::{Hardware, Trial};

use crate::contests::{self, Contest};
use crate::doors::Site;
use crate::stories::{self, Progress, Story};

pub const BINARY: &str = env!("CARGO_BIN_EXE_stripeline");
/// The longest rest between two acts of one actor. Without rests, two cores would do nothing else.
const REST: Duration = Duration::from_millis(60);

/// One thread's part, which it plays again and again. It tells what it sent or saw.
type Part<'a> = Box<dyn Fn() -> Result<String> + Send + 'a>;

/// What one actor has done.
#[derive(Default)]
struct Record {
    actor: String,
    acts: Vec<(Instant, Duration, String)>,
    objection: Option<String>,
}

pub struct Hearing {
    stories: Vec<(Box<dyn Story>, Progress)>,
    contests: Vec<Box<dyn Contest>>,
    /// Only its nodes, links and disks are used: not its load, nor its checker.
    pub trial: Trial,
    site: Site,
    records: Mutex<Vec<Record>>,
    opened: Instant,
}

impl Hearing {
    pub fn open(plan: Plan, hardware: Hardware) -> Result<Hearing> {
        let trial = Trial::idle(BINARY.as_ref(), plan.mounts(3), hardware)?;
        let site = Site::new(trial.cluster.mount_points(), &trial.cluster.command());
        let stories = stories::begin_all(&site)?.into_iter().map(|it| (it, Progress::default())).collect();
        let contests = contests::begin_all(&site)?;
        Ok(Hearing { stories, contests, trial, site, records: Mutex::default(), opened: Instant::now() })
    }

    /// Runs the load around `faults`, and then looks at everything through every mount.
    pub fn hold<T>(&self, faults: impl FnOnce() -> Result<T>) -> Result<T> {
        let (actors, parts): (Vec<_>, Vec<_>) = self.cast().into_iter().unzip();
        let records = actors.into_iter().map(|actor| Record { actor, ..Record::default() });
        *self.records.lock().unwrap() = records.collect();
        let adjourned = &AtomicBool::new(false);
        let outcome = thread::scope(|scope| {
            for (index, part) in parts.into_iter().enumerate() {
                scope.spawn(move || while !adjourned.load(SeqCst) && self.act(index, &part) {});
            }
            let outcome = self.await_progress().and_then(|()| faults());
            let outcome = outcome.and_then(|result| self.await_progress().map(|()| result));
            adjourned.store(true, SeqCst);
            outcome.with_context(|| self.describe()).inspect_err(|error| {
                // An actor that is reading a mapping may take this process down with its mount, and captured output with it.
                _ = std::io::Write::write_all(&mut std::io::stderr(), format!("{error:#}\n").as_bytes());
                self.end_the_mounts()
            })
        });
        let result = outcome?;
        self.objections()?;
        println!("{}", self.summary());
        self.review().map(|()| result)
    }

    /// Looks at everything through every mount, with nothing under way.
    fn review(&self) -> Result<()> {
        for mount in self.site.mounts() {
            for (story, progress) in &self.stories {
                self.inspect(&**story, progress, mount).with_context(|| story.title())?;
            }
            for contest in &self.contests {
                contest.judge(&self.site, mount).with_context(|| contest.title())?;
            }
        }
        Ok(self.trial.cluster.check_alive()?)
    }

    /// Waits until every actor has begun and ended a new act.
    pub fn await_progress(&self) -> Result<()> {
        let since = Instant::now();
        let has_acted = |record: &Record| record.acts.last().is_some_and(|act| act.0 > since);
        let laggards = || {
            let records = self.records.lock().unwrap();
            Vec::from_iter(records.iter().filter(|it| !has_acted(it)).map(|it| it.actor.clone()))
        };
        let waited = wait_until("the load", || Ok(laggards().is_empty() || self.objections().is_err()));
        self.objections()?;
        waited.with_context(|| format!("stuck: {}", laggards().join(", ")))
    }

    pub fn await_recovery(&self) -> Result<()> {
        self.trial.cluster.wait_healthy()?;
        self.await_progress()
    }

    /// Ends a test. Health must return, and everything must then be there without these servers.
    pub fn close_without(&self, servers: &[usize]) -> Result<()> {
        self.trial.cluster.wait_healthy().with_context(|| self.describe())?;
        self.trial.cluster.kill_all(servers.iter().copied().map(Node::Store))?;
        self.review()
    }

    pub fn note(&self, news: impl std::fmt::Display) {
        println!("{:7.1} s  {news}", self.opened.elapsed().as_secs_f64());
    }

    /// An author looks at each of its steps through another mount, so that some windows are exact.
    fn cast(&self) -> Vec<(String, Part<'_>)> {
        let (site, mut cast) = (&self.site, Vec::<(String, Part)>::new());
        for (story, progress) in &self.stories {
            let author = move || {
                let step = progress.take_step(&**story, site).context("taking a step")?;
                self.inspect(&**story, progress, (step as usize + 1) % site.roots.len())
            };
            cast.push((format!("the author of {}", story.title()), Box::new(author)));
            let reader = move || self.inspect(&**story, progress, rand::random_range(site.mounts()));
            cast.push((format!("the reader of {}", story.title()), Box::new(reader)));
        }
        for (contest, mount) in self.contests.iter().flat_map(|it| site.mounts().map(move |at| (it, at))) {
            let turn = move || contest.take_turn(site, mount).map(|()| "a turn".into());
            cast.push((format!("{} on mount {mount}", contest.title()), Box::new(turn)));
        }
        cast
    }

    fn inspect(&self, story: &dyn Story, progress: &Progress, mount: usize) -> Result<String> {
        let window = progress.window();
        let outcome = story.inspect(&self.site, mount, &window);
        let look = format!("steps {:?} through mount {mount}", window.steps());
        outcome.context(look.clone()).map(|()| look)
    }

    /// Whether the actor may go on.
    fn act(&self, index: usize, part: &Part) -> bool {
        thread::sleep(REST.mul_f64(rand::random::<f64>().powi(2)));
        let start = Instant::now();
        let outcome = part();
        let record = &mut self.records.lock().unwrap()[index];
        match outcome {
            Ok(what) => record.acts.push((start, start.elapsed(), what)),
            Err(error) => {
                let (began, took) = (start - self.opened, start.elapsed());
                let last = record.acts.last().map_or("nothing", |act| &act.2);
                let actor = &record.actor;
                record.objection =
                    Some(format!("{actor}, at {began:.1?} for {took:.1?}, after {last}: {error:#}"));
            }
        }
        record.objection.is_none()
    }

    fn objections(&self) -> Result<()> {
        let records = self.records.lock().unwrap();
        let objections = Vec::from_iter(records.iter().filter_map(|record| record.objection.as_deref()));
        ensure!(objections.is_empty(), "{}", objections.join("\n"));
        Ok(())
    }

    fn summary(&self) -> String {
        let records = self.records.lock().unwrap();
        let acts = || records.iter().flat_map(|record| record.acts.iter().map(move |act| (act, record)));
        let ((start, took, _), slowest) = acts().max_by_key(|(act, _)| act.1).unwrap();
        let (count, began) = (acts().count(), *start - self.opened);
        format!("{count} acts upheld; the slowest took {took:.1?}, at {began:.1?}: {}", slowest.actor)
    }

    fn describe(&self) -> String {
        let cluster = &self.trial.cluster;
        let mut text = cluster.run(&["status"]).unwrap_or_else(|error| error.to_string());
        text.extend(self.objections().err().map(|objections| format!("\nBy now: {objections}")));
        for node in cluster.plan().nodes() {
            let log = cluster.log(node);
            let last = log.lines().skip(log.lines().count().saturating_sub(12));
            last.for_each(|line| write!(text, "\n{node}: {line}").unwrap());
        }
        text
    }

    /// Then no actor can be stuck in a call.
    fn end_the_mounts(&self) {
        let _ = self.trial.cluster.kill_all(self.site.mounts().map(Node::Mount));
    }
}
