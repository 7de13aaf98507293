//! Runs many seeds on all cores, and reports the failures and the rare paths.

mod rare;
mod sabotage;
mod sweep;

use std::process::ExitCode;

use clap::{ArgAction, Parser};
use layout::Code;
use protocol::Sabotage;
use simhost::{Dice, Tracing};
use stripeline_sim::Plan;

use crate::sweep::Sweep;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The whole cluster in one thread, from a seed.
#[derive(Parser)]
#[command(name = "cargo xtask sim")]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 300)]
    seeds: u64,
    /// How many threads to use [default: one for each core].
    #[arg(long)]
    jobs: Option<usize>,
    /// Bend the plans toward seats and votes that change hands, compactions, and short deadlines.
    #[arg(long, conflicts_with = "sabotage")]
    bent: bool,
    /// Buffer the files in every seed, and not only in some.
    #[arg(long, conflicts_with_all = ["sabotage", "bent"])]
    buffered: bool,
    /// Have the clients write behind in every seed, and not only in half of them.
    #[arg(long, conflicts_with_all = ["sabotage", "buffered", "lasting", "operations"])]
    write_behind: bool,
    /// In place of a storm, give the network one fault that lasts, and demand that every call succeeds meanwhile.
    #[arg(long, conflicts_with_all = ["sabotage", "bent", "buffered", "code", "restores", "requeues", "trash", "quotas"])]
    lasting: bool,
    /// In place of a storm, mix restores with `migrate`, the trash, forced removals and changes of code, and judge `fsck`.
    #[arg(long, conflicts_with_all = ["sabotage", "bent", "buffered", "code", "restores", "requeues", "trash", "quotas", "lasting"])]
    operations: bool,
    /// Also put old copies of the metadata back, while files are being truncated.
    #[arg(long, conflicts_with_all = ["sabotage", "bent", "buffered", "code"])]
    restores: bool,
    /// Also requeue a job whose node is frozen, and demand that it cannot write once it wakes.
    #[arg(long, conflicts_with_all = ["sabotage", "restores"])]
    requeues: bool,
    /// Also pass files through the trash, and demand that they come back whole.
    #[arg(long, conflicts_with_all = ["sabotage", "restores"])]
    trash: bool,
    /// Also have a job fill its quota, and demand that it loses nothing, is not refused too soon, and is counted right.
    #[arg(long, conflicts_with_all = ["sabotage", "restores"])]
    quotas: bool,
    /// Use this code in every seed.
    #[arg(long, value_name = "K+M", conflicts_with_all = ["sabotage", "bent", "buffered"])]
    code: Option<Code>,
    /// Replay the first seed alone, and print what happens. Twice for more.
    #[arg(long, action = ArgAction::Count)]
    trace: u8,
    /// Break each rule in turn, or those whose names have this in them, and see how soon that is caught.
    #[arg(long, value_name = "NAME", num_args = 0..=1, default_missing_value = "")]
    sabotage: Option<String>,
    /// With --sabotage: leave each rule at the first seed that catches it.
    #[arg(long, requires = "sabotage")]
    until_caught: bool,
    /// Run up to this many more seeds, until every rare path has been reached, and fail if one has not.
    #[arg(long, value_name = "SEEDS", conflicts_with_all = ["sabotage", "trace"])]
    until_covered: Option<u64>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    let jobs = options.jobs.or(std::thread::available_parallelism().map(usize::from).ok()).unwrap_or(1);
    let draw = move |dice: &Dice| match options.code {
        Some(code) => Plan::draw_with_code(dice, Some(code)),
        None if options.bent => Plan::draw_bent(dice),
        None if options.buffered => Plan::draw_buffered(dice),
        None if options.lasting => Plan::draw_lasting(dice),
        None if options.operations => Plan::draw_operations(dice),
        None if options.restores => Plan::draw_with_restores(dice),
        None => Plan::draw(dice),
    };
    let plan = &move |dice: &Dice| {
        let plan = if options.write_behind { draw(dice).written_behind() } else { draw(dice) };
        plan.with_requeue(options.requeues).with_trash(options.trash).with_quota(options.quotas)
    };
    let sweep =
        Sweep { seeds: options.from..options.from.saturating_add(options.seeds), jobs, plan, sabotage: None };
    let passed = match options.sabotage {
        Some(_) if !cfg!(debug_assertions) => {
            eprintln!("this build has no sabotage switches; use `cargo xtask sim`");
            false
        }
        Some(name) if options.until_caught => sabotage::catch_each(&rules_named(&name), sweep.seeds, jobs),
        Some(name) => sabotage(&sweep, &name),
        None if options.trace > 0 => replay(&sweep, options.trace),
        None => search(&sweep, options.until_covered),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay(sweep: &Sweep, verbosity: u8) -> bool {
    let seed = sweep.seeds.start;
    let tracing = if verbosity > 1 { Tracing::Everything } else { Tracing::Debug };
    let outcome = stripeline_sim::simulate(seed, tracing, sweep.plan).outcome;
    match &outcome {
        Ok(summary) => println!("seed {seed} passed: {summary}"),
        Err(failure) => println!("seed {seed} failed: {failure}"),
    }
    outcome.is_ok()
}

fn search(sweep: &Sweep, extra_seeds: Option<u64>) -> bool {
    let totals = sweep.run();
    let end = sweep.seeds.end;
    let extra = Sweep { seeds: end..end.saturating_add(extra_seeds.unwrap_or(0)), ..sweep.clone() };
    let totals = extra.run_until(totals, |totals| totals.rare.missing().next().is_none());
    totals.rare.print();
    let is_covered = extra_seeds.is_none() || totals.rare.check();
    println!("{totals}");
    if let Some((seed, _)) = totals.failures.first_key_value() {
        println!("replay one by running this again with: --from {seed} --trace");
    }
    totals.failures.is_empty() && is_covered
}

fn rules_named(name: &str) -> Vec<Sabotage> {
    Sabotage::ALL.iter().copied().filter(|rule| format!("{rule:?}").contains(name)).collect()
}

/// Passes if every switch is caught.
fn sabotage(sweep: &Sweep, name: &str) -> bool {
    let caught = |rule| {
        let totals = Sweep { sabotage: Some(rule), ..sweep.clone() }.run();
        let (caught, seeds) = (totals.failures.len(), totals.seeds);
        match totals.failures.first_key_value() {
            Some((seed, why)) => {
                println!("{rule:?}: caught by {caught} of {seeds} seeds, first by {seed}: {why}")
            }
            None => println!("{rule:?}: NOT CAUGHT in {seeds} seeds"),
        }
        caught > 0
    };
    let outcomes: Vec<bool> = rules_named(name).into_iter().map(caught).collect();
    !outcomes.is_empty() && !outcomes.contains(&false)
}
